// A sortable table that is updated in place.
import { createElement, updateChildren } from "./format.js";

const compareText = new Intl.Collator("en", { numeric: true }).compare;

/** Text ascends and numbers descend, so the first click on a heading shows the greatest value. */
const compareValues = (a, b) => (typeof a === "string" ? compareText(a, b) : b - a);

/** Moving a row would take the focus and the selection from it, so the other rows move around that one. */
function orderRows(body, rows) {
  if (rows.every((row, index) => row === body.rows[index])) return;
  const isInUse = (row) => row.contains(document.activeElement) || row.contains(getSelection().anchorNode);
  const fixedIndex = Math.max(0, rows.findIndex(isInUse));
  rows[fixedIndex].before(...rows.slice(0, fixedIndex));
  rows[fixedIndex].after(...rows.slice(fixedIndex + 1));
}

/**
 * Adds a table to the element `id`, and returns the function that shows a list of items in it, or a text if the list is empty.
 * `columns` maps each heading to `{ getValue, format }`: an item's value, by which the column sorts, and its text or element.
 */
export function createTable(id, { columns, getKey, isOutdated = () => false }) {
  const table = document.getElementById(id).appendChild(createElement("table", {}));
  const headings = table.createTHead().insertRow();
  const body = table.createTBody();
  let rowsByKey = new Map();
  let currentItems = [];
  let currentEmptyText = "";
  let compareItems = () => 0;

  function updateRow(item) {
    const row = rowsByKey.get(getKey(item)) ?? body.insertRow();
    const cells = Object.values(columns).map(({ getValue, format = (value) => value ?? "" }) => format(getValue(item), item));
    updateChildren(row, ...cells.map((cell) => createElement("td", typeof cell === "string" ? { title: cell } : {}, cell)));
    row.classList.toggle("outdated", isOutdated(item));
    return row;
  }

  function renderItems(items, emptyText = "None") {
    currentItems = items;
    currentEmptyText = emptyText;
    rowsByKey = new Map(items.toSorted(compareItems).map((item) => [getKey(item), updateRow(item)]));
    const rows = new Set(rowsByKey.values());
    [...body.rows].filter((row) => !rows.has(row)).forEach((row) => row.remove());
    if (!body.matches(":active")) orderRows(body, [...rows]);
    updateChildren(table.createCaption(), items.length === 0 ? emptyText : "");
  }

  function sortByColumn(heading, { getValue }) {
    const direction = heading.dataset.direction === "1" ? -1 : 1;
    for (const other of headings.cells) {
      delete other.dataset.direction;
      other.ariaSort = null;
    }
    const isText = currentItems.some((item) => typeof getValue(item) === "string");
    heading.dataset.direction = direction;
    heading.ariaSort = isText === direction > 0 ? "ascending" : "descending";
    const getSortValue = (item) => getValue(item) ?? (isText ? "" : -1);
    compareItems = (a, b) => direction * compareValues(getSortValue(a), getSortValue(b));
    renderItems(currentItems, currentEmptyText);
  }

  for (const [title, column] of Object.entries(columns)) {
    const heading = headings.appendChild(createElement("th", {}, createElement("button", {}, title)));
    heading.onclick = () => sortByColumn(heading, column);
  }
  return renderItems;
}
