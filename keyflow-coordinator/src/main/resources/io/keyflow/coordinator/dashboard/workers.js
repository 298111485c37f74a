// The workers, their extremes and their hot keys.
import { allowUnknown, createElement, formatBytes, formatCount, formatMillis, setContent } from "./format.js";
import { createColumn, createStateLabel } from "./panels.js";
import { createTable } from "./table.js";

const MAX_HOT_KEY_COUNT = 100;
const filterInput = document.getElementById("worker-filter");
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const formatNanos = (nanos) => `${Number((nanos / 1000).toPrecision(3))} µs`;
const EXTREMES = [
  ["Largest", "state_bytes", formatBytes],
  ["Slowest", "nanos_per_record", (nanos) => `${formatNanos(nanos)} per record`],
  ["Most lag", "source_lag_records", (count) => `${formatCount(count)} records`],
];
let currentWorkers = [];

function createKeyGroupCell(count, worker) {
  const title = worker.key_group_ranges.map((range) => `${range.first}–${range.last}`).join(", ");
  return createElement("span", { title }, count);
}

const renderWorkerTable = createTable("workers", {
  getKey: (worker) => `${worker.name} ${worker.incarnation}`,
  isOutdated: (worker) => !worker.statistics_current,
  columns: {
    Name: createColumn("name"),
    State: createColumn("state", createStateLabel),
    Size: createColumn("state_bytes", formatBytes),
    Keys: createColumn("key_count", formatCount),
    "Per record": createColumn("nanos_per_record", allowUnknown(formatNanos)),
    "Records/s": createColumn("records_per_second", allowUnknown(formatCount)),
    "Queries/s": createColumn("queries_per_second", allowUnknown(formatCount)),
    Lag: createColumn("source_lag_records", allowUnknown(formatCount)),
    "Key groups": createColumn("key_group_count", createKeyGroupCell),
    Address: createColumn("address"),
    Zone: createColumn("zone"),
    "Sample age": createColumn("statistics_age_ms", formatMillis),
  },
});

const renderHotKeyTable = createTable("hot-keys", {
  getKey: (hotKey) => `${hotKey.stage} ${hotKey.key}`,
  columns: {
    Key: createColumn("key", (key, { stage }) => createElement("a", { href: `#${new URLSearchParams({ key, stage })}` }, key)),
    Stage: createColumn("stage"),
    Worker: createColumn("worker"),
    "Records/s": createColumn("rate", formatCount),
  },
});

/** Lists workers that are not serving first, so that a problem is visible among 1,000. */
function renderMatchingWorkers() {
  const filter = filterInput.value.toLowerCase();
  renderWorkerTable(
    currentWorkers
      .filter((worker) => [worker.name, worker.machine, worker.zone, worker.state].join(" ").toLowerCase().includes(filter))
      .sort((a, b) => (a.state === "SERVING") - (b.state === "SERVING") || compareNames(a.name, b.name)),
  );
}

export const findUnsampledOwner = (workers) => workers.find((worker) => worker.key_group_count > 0 && !worker.statistics_current);

/** The status has 0 for these. */
function markUnknownFigures(worker, status) {
  const marked = { ...worker };
  if (!worker.statistics_current) Object.assign(marked, { nanos_per_record: null, records_per_second: null, queries_per_second: null });
  if (!worker.statistics_current || status.source_lag_outdated) marked.source_lag_records = null;
  return marked;
}

function createExtremes([title, field, format]) {
  const unsampled = findUnsampledOwner(currentWorkers);
  if (unsampled?.[field] === null) return [createElement("span", {}, `${title}: unknown, ${unsampled.name} has no current sample`)];
  const workers = currentWorkers.filter((worker) => worker[field] > 0).sort((a, b) => b[field] - a[field]);
  if (workers.length === 0) return [];
  return [createElement("span", {}, `${title}: `, createElement("b", {}, workers[0].name), `, ${format(workers[0][field])}`)];
}

function listHotKeys(worker) {
  return worker.hot_keys.map((hotKey) => ({ ...hotKey, worker: worker.name, rate: hotKey.record_fraction * worker.records_per_second }));
}

export function renderWorkers(status) {
  const workers = status.workers.map((worker) => markUnknownFigures(worker, status));
  currentWorkers = workers;
  renderMatchingWorkers();
  setContent("extremes", ...EXTREMES.flatMap(createExtremes));
  const hotKeys = workers.filter((worker) => worker.statistics_current).flatMap(listHotKeys).sort((a, b) => b.rate - a.rate);
  renderHotKeyTable(hotKeys.slice(0, MAX_HOT_KEY_COUNT));
}

filterInput.oninput = renderMatchingWorkers;
