// The cluster's history: the charts of a period, and the job's graph at a selected time.
import { fetchJson } from "./api.js";
import { createChart } from "./chart.js";
import { allowUnknown, createElement, createFact, formatCount, formatMillis, formatRate, formatRatio, formatTime, setContent } from "./format.js";
import { createGraph } from "./graph.js";
import { describeHotKeys } from "./hot-keys.js";
import { getIncidentIdentity, renderIncidents, selectOverlapping, setIncidentListener } from "./incidents.js";

const MINUTE_MILLIS = 60_000;
const FULL_FETCH_TIMEOUT_MILLIS = 10_000;
const PERIOD_MINUTES = { "15 min": 15, "1 h": 60, "6 h": 360, "24 h": 1440 };
const SERIES = [
  { title: "Input records/s", getValue: (sample) => sample.records_per_second, format: formatRate, minScale: 1 },
  { title: "Lag in time", getValue: (sample) => sample.lag_ms, format: formatMillis, minScale: 1000 },
  { title: "Busiest task", getValue: getMaxBusyRatio, format: formatRatio, minScale: 1 },
  { title: "Queries/s", getValue: (sample) => sample.queries_per_second, format: formatRate, minScale: 1 },
  { title: "Lag in records", getValue: (sample) => sample.source_lag_records, format: formatCount, minScale: 1000 },
  { title: "Active workers", getValue: (sample) => sample.worker_count, format: String, minScale: 1 },
];
const charts = SERIES.map((series) => createChart(series, selectPosition));
const renderGraph = createGraph("inspection-graph");
const slider = document.getElementById("time-slider");
const inspection = document.getElementById("inspection");
const periodButtons = Object.entries(PERIOD_MINUTES).map(([title, minutes]) =>
  createElement("button", { value: minutes * MINUTE_MILLIS, onclick: () => selectPeriod(minutes * MINUTE_MILLIS) }, title),
);
let clusterHistory;
/** The browser's time when `clusterHistory` arrived. */
let receiptMillis;
/** The leader's and the browser's time of the latest request for the whole history. */
let fullFetch;
let currentOperators = [];
let periodMillis = PERIOD_MINUTES["15 min"] * MINUTE_MILLIS;
/** Replaces the period while an incident is selected. */
let incidentRange;
let selectedMillis;

/** Omits the sinks, because one that is always busy can still keep up with larger batches. */
function getMaxBusyRatio({ operators }) {
  const ratios = operators.filter((operator) => !operator.id.startsWith("sink:")).map((operator) => operator.max_busy_ratio);
  return ratios.length > 0 ? Math.max(...ratios) : null;
}

/** The range continues to move while no leader answers, so that the lines end before its end. */
function getRange() {
  const nowMillis = clusterHistory.now_ms + Date.now() - receiptMillis;
  const { startMillis, endMillis } = incidentRange ?? { startMillis: nowMillis - periodMillis, endMillis: nowMillis };
  const firstMillis = Math.min(clusterHistory.samples[0]?.start_time_ms ?? nowMillis, clusterHistory.incidents[0]?.start_time_ms ?? nowMillis);
  return { startMillis: Math.max(startMillis, Math.min(firstMillis, nowMillis - MINUTE_MILLIS)), endMillis: Math.min(endMillis, nowMillis) };
}

/** A sample has no edges. An operator that a deployment has removed since is therefore drawn without any. */
function listSampleOperators(sample) {
  const loadsById = new Map(sample.operators.map((load) => [load.id, load]));
  const removed = sample.operators.filter((load) => !currentOperators.some((operator) => operator.id === load.id));
  return [...currentOperators, ...removed.map(({ id }) => ({ id, name: id, kind: "REMOVED", inputs: [] }))]
    .filter((operator) => loadsById.has(operator.id))
    .map((operator) => ({ ...operator, load: loadsById.get(operator.id) }));
}

function renderInspection(range) {
  inspection.hidden = selectedMillis === undefined;
  const position = ((selectedMillis ?? range.endMillis) - range.startMillis) / (range.endMillis - range.startMillis);
  if (!slider.matches(":active")) slider.value = position * slider.max;
  slider.ariaValueText = inspection.hidden ? "Now" : formatTime(selectedMillis);
  if (inspection.hidden) return;
  const [sample] = selectOverlapping(clusterHistory.samples, selectedMillis, selectedMillis);
  if (!sample) {
    setContent("inspection-time", `No data at ${formatTime(selectedMillis)}`);
    setContent("inspection-facts");
    renderGraph([]);
    return;
  }
  const hotKeys = describeHotKeys([sample]);
  setContent("inspection-time", `From ${formatTime(sample.start_time_ms)} to ${formatTime(sample.end_time_ms)}`);
  setContent(
    "inspection-facts",
    ...SERIES.map(({ title, getValue, format }) => createFact(title, "", allowUnknown(format)(getValue(sample)))),
    hotKeys.length > 0 ? createFact("Hot keys", "", ...hotKeys) : "",
  );
  renderGraph(listSampleOperators(sample), sample.bottleneck);
}

export function renderHistory() {
  periodButtons.forEach((button) => (button.ariaPressed = !incidentRange && Number(button.value) === periodMillis));
  if (!clusterHistory) return;
  const range = getRange();
  const [samples, incidents] = [clusterHistory.samples, clusterHistory.incidents].map((items) => selectOverlapping(items, range.startMillis, range.endMillis));
  charts.forEach((chart) => chart.renderSamples({ samples, incidents, range, selectedMillis }));
  renderInspection(range);
}

function selectPeriod(millis) {
  periodMillis = millis;
  incidentRange = undefined;
  selectedMillis = undefined;
  renderHistory();
}

function selectPosition(position) {
  if (!clusterHistory) return;
  const { startMillis, endMillis } = getRange();
  selectedMillis = startMillis + position * (endMillis - startMillis);
  renderHistory();
}

/** Shows the time around `incident`, and selects its worst sample: one with a bottleneck and the greatest lag. */
function selectIncident({ start_time_ms: startMillis, end_time_ms: endMillis, durationMillis, samples }) {
  const [worst] = samples.toSorted((a, b) => (b.bottleneck !== null) - (a.bottleneck !== null) || b.lag_ms - a.lag_ms);
  const marginMillis = Math.max(MINUTE_MILLIS, durationMillis, worst ? 5 * (worst.end_time_ms - worst.start_time_ms) : 0);
  incidentRange = { startMillis: startMillis - marginMillis, endMillis: (endMillis ?? Infinity) + marginMillis };
  selectedMillis = worst ? (worst.start_time_ms + worst.end_time_ms) / 2 : startMillis;
  renderHistory();
}

/** `recent` replaces the end of `older`. */
function mergeHistories(older, recent) {
  const recentStartMillis = recent.samples[0]?.start_time_ms ?? Infinity;
  const incidents = [...older.incidents.filter((incident) => incident.end_time_ms !== null), ...recent.incidents];
  return {
    now_ms: recent.now_ms,
    samples: [...older.samples.filter((sample) => sample.end_time_ms <= recentStartMillis), ...recent.samples],
    incidents: [...new Map(incidents.map((incident) => [getIncidentIdentity(incident), incident])).values()],
  };
}

/** The whole history is large, so it is fetched once a minute and after a failure, which a change of leader causes. */
export async function refreshHistory() {
  const previous = Date.now() - fullFetch?.browserMillis < MINUTE_MILLIS ? fullFetch : undefined;
  fullFetch = undefined;
  const response = previous
    ? await fetchJson(`/v1/history?since_ms=${previous.leaderMillis - MINUTE_MILLIS}`)
    : await fetchJson("/v1/history", { timeoutMillis: FULL_FETCH_TIMEOUT_MILLIS });
  clusterHistory = previous ? mergeHistories(clusterHistory, response) : response;
  receiptMillis = Date.now();
  fullFetch = previous ?? { leaderMillis: response.now_ms, browserMillis: receiptMillis };
  renderIncidents(clusterHistory);
  renderHistory();
}

/** Shows the values of `sample` in the charts' headings, or that they are unknown if it is undefined. */
export function renderCurrentSample(sample) {
  charts.forEach((chart, index) => chart.renderCurrentValue(sample && SERIES[index].getValue(sample)));
}

export const setCurrentOperators = (operators) => (currentOperators = operators);

setContent("periods", ...periodButtons);
setIncidentListener(selectIncident);
slider.oninput = () => selectPosition(slider.value / slider.max);
document.getElementById("close-inspection").onclick = () => {
  selectPeriod(periodMillis);
  slider.focus();
};
