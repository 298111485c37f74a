// The hot keys of the status and of the history.
import { createElement, formatRate } from "./format.js";
import { createColumn } from "./panels.js";
import { createTable } from "./table.js";

const MAX_LISTED_KEY_COUNT = 3;

/** Two truncated keys can have the same prefix. */
const getIdentity = ({ stage, key, truncated, worker }) => JSON.stringify([stage, key, truncated && worker]);

/** A truncated key has no link, because a lookup needs the whole key. */
function createKeyLabel({ key, stage, truncated }) {
  if (!truncated) return createElement("a", { className: "key", title: key, href: `#${new URLSearchParams({ key, stage })}` }, key);
  const prefix = createElement("span", { className: "key", title: `${key}…` }, key);
  return createElement("span", {}, prefix, createElement("span", { className: "muted" }, " (truncated)"));
}

/** Returns an element for each of the busiest keys of `samples`, with its greatest rate. */
export function describeHotKeys(samples) {
  const ascending = samples.flatMap((sample) => sample.hot_keys).sort((a, b) => a.records_per_second - b.records_per_second);
  return [...new Map(ascending.map((hotKey) => [getIdentity(hotKey), hotKey])).values()]
    .sort((a, b) => b.records_per_second - a.records_per_second)
    .slice(0, MAX_LISTED_KEY_COUNT)
    .map((hotKey, index) => {
      const detail = ` (${formatRate(hotKey.records_per_second)} events/s in ${hotKey.stage} on ${hotKey.worker})`;
      return createElement("span", {}, index > 0 ? ", " : "", createKeyLabel(hotKey), detail);
    });
}

export const renderHotKeys = createTable("hot-keys", {
  getKey: getIdentity,
  columns: {
    Key: createColumn("key", (_, hotKey) => createKeyLabel(hotKey)),
    "Events/s": createColumn("records_per_second", formatRate),
    Stage: createColumn("stage"),
    Worker: createColumn("worker"),
  },
});
