// The table of the history's incidents.
import { createElement, formatMillis, formatTime } from "./format.js";
import { describeHotKeys } from "./hot-keys.js";
import { createColumn } from "./panels.js";
import { createTable } from "./table.js";

/** The lag and the hot keys of their samples explain these kinds. */
const LOAD_KINDS = new Set(["OVERLOAD", "LAG"]);
let incidentsByIdentity = new Map();

export const getIncidentIdentity = (incident) => JSON.stringify([incident.kind, incident.subject, incident.start_time_ms]);

/** Returns the samples or incidents that overlap a period. An end of null is open. */
export const selectOverlapping = (items, startMillis, endMillis) =>
  items.filter((item) => (item.end_time_ms ?? Infinity) > startMillis && item.start_time_ms <= (endMillis ?? Infinity));

function createExplanation(cause, { kind, samples }) {
  const explanation = createElement("div", { className: "wrapped" }, cause);
  if (!LOAD_KINDS.has(kind)) return explanation;
  const lags = samples.flatMap((sample) => sample.lag_ms ?? []);
  const hotKeys = describeHotKeys(samples);
  const lagText = lags.length > 0 ? `Peak lag ${formatMillis(Math.max(...lags))}. ` : "";
  explanation.append(createElement("div", { className: "muted" }, lagText, hotKeys.length > 0 ? "Hot keys: " : "", ...hotKeys));
  return explanation;
}

function createDuration(millis, { end_time_ms: endMillis }) {
  return endMillis === null ? createElement("span", { className: "warning" }, `Open, ${formatMillis(millis)}`) : formatMillis(millis);
}

const renderTable = createTable("incidents", {
  getKey: getIncidentIdentity,
  columns: {
    Start: createColumn("start_time_ms", (millis, incident) => createElement("button", { value: getIncidentIdentity(incident) }, formatTime(millis))),
    Duration: createColumn("durationMillis", createDuration),
    Kind: createColumn("kind", (kind) => createElement("b", {}, kind)),
    Subject: createColumn("subject"),
    Cause: createColumn("cause", createExplanation),
  },
});

/** Lists the open incidents first, and then the newest. */
export function renderIncidents(history) {
  const incidents = history.incidents.map((incident) => ({
    ...incident,
    durationMillis: Math.max(0, (incident.end_time_ms ?? history.now_ms) - incident.start_time_ms),
    samples: selectOverlapping(history.samples, incident.start_time_ms, incident.end_time_ms),
  }));
  incidentsByIdentity = new Map(incidents.map((incident) => [getIncidentIdentity(incident), incident]));
  renderTable(incidents.sort((a, b) => (b.end_time_ms === null) - (a.end_time_ms === null) || b.start_time_ms - a.start_time_ms));
}

/** Calls `onSelect` with the incident that the user selects, which also has `durationMillis` and `samples`. */
export function setIncidentListener(onSelect) {
  document.querySelector("#incidents tbody").onclick = ({ target }) => {
    if (incidentsByIdentity.has(target.value)) onSelect(incidentsByIdentity.get(target.value));
  };
}
