// The history's incidents, and its latest overload.
import { createElement, formatMillis, formatTime, setContent } from "./format.js";
import { describeHotKeys } from "./hot-keys.js";
import { createColumn } from "./panels.js";
import { createTable } from "./table.js";

/** The hot keys of their samples explain these kinds. */
const LOAD_KINDS = new Set(["OVERLOAD", "LAG"]);
const kindSelect = document.getElementById("incident-kind");
/** The open ones first, and then the newest. */
let incidents = [];

export const getIncidentIdentity = (incident) => JSON.stringify([incident.kind, incident.subject, incident.start_time_ms]);

/** Returns the samples or incidents that overlap a period. An end of null is open. */
export const selectOverlapping = (items, startMillis, endMillis) =>
  items.filter((item) => (item.end_time_ms ?? Infinity) > startMillis && item.start_time_ms <= (endMillis ?? Infinity));

function createExplanation(cause, { kind, samples }) {
  const explanation = createElement("div", { className: "wrapped" }, cause);
  if (!LOAD_KINDS.has(kind)) return explanation;
  const hotKeys = describeHotKeys(samples);
  if (hotKeys.length > 0) explanation.append(createElement("div", { className: "muted" }, "Hot keys at their peak: ", ...hotKeys));
  return explanation;
}

function createDuration(millis, { end_time_ms: endMillis }) {
  if (endMillis === null) return createElement("span", { className: "warning" }, `Open, ${formatMillis(millis)}`);
  return millis > 0 ? formatMillis(millis) : "–";
}

function createStartButton(millis, incident) {
  return createElement("button", { className: "link", title: "Inspect this incident", value: getIncidentIdentity(incident) }, formatTime(millis));
}

const renderTable = createTable("incidents", {
  getKey: getIncidentIdentity,
  columns: {
    Start: createColumn("start_time_ms", createStartButton),
    Duration: createColumn("durationMillis", createDuration),
    Kind: createColumn("kind", (kind) => createElement("b", {}, kind)),
    Subject: createColumn("subject"),
    Cause: createColumn("cause", createExplanation),
  },
});

const renderSelectedKind = () => renderTable(incidents.filter(({ kind }) => [kind, ""].includes(kindSelect.value)));

function renderKindOptions() {
  const selectedKind = kindSelect.value;
  const counts = new Map();
  incidents.forEach(({ kind }) => counts.set(kind, (counts.get(kind) ?? 0) + 1));
  const options = [...counts.keys()].sort().map((kind) => new Option(`${kind} (${counts.get(kind)})`, kind));
  setContent("incident-kind", new Option(`All kinds (${incidents.length})`, ""), ...options);
  kindSelect.value = counts.has(selectedKind) ? selectedKind : "";
}

/** Later incidents move an overload out of the visible rows of the table. The job's graph explains an open one. */
function renderLastOverload() {
  const overload = incidents.find((incident) => incident.kind === "OVERLOAD" && incident.end_time_ms !== null);
  if (!overload) {
    setContent("last-overload");
    return;
  }
  const title = createElement("b", {}, "Last overload: ");
  const start = createStartButton(overload.start_time_ms, overload);
  setContent("last-overload", title, start, `, for ${formatMillis(overload.durationMillis)}`, createExplanation(overload.cause, overload));
}

export function renderIncidents(history) {
  incidents = history.incidents.map((incident) => ({
    ...incident,
    durationMillis: Math.max(0, (incident.end_time_ms ?? history.now_ms) - incident.start_time_ms),
    samples: selectOverlapping(history.samples, incident.start_time_ms, incident.end_time_ms),
  }));
  incidents.sort((a, b) => (b.end_time_ms === null) - (a.end_time_ms === null) || b.start_time_ms - a.start_time_ms);
  renderKindOptions();
  renderSelectedKind();
  renderLastOverload();
}

/** Calls `onSelect` with the incident that the user selects, which also has `durationMillis` and `samples`. */
export function setIncidentListener(onSelect) {
  document.addEventListener("click", ({ target }) => {
    const incident = target.matches("button.link") && incidents.find((candidate) => getIncidentIdentity(candidate) === target.value);
    if (incident) onSelect(incident);
  });
}

kindSelect.onchange = renderSelectedKind;
