// The workers, their extremes and their hot keys.
import { createElement, formatBytes, formatCount, formatMillis, setContent } from "./format.js";
import { createColumn, createStateLabel } from "./panels.js";
import { createTable } from "./table.js";

const MAX_CURRENT_SAMPLE_AGE_MILLIS = 5000;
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
  isOutdated: (worker) => worker.statistics_age_ms > MAX_CURRENT_SAMPLE_AGE_MILLIS,
  columns: {
    Name: createColumn("name"),
    State: createColumn("state", createStateLabel),
    Size: createColumn("state_bytes", formatBytes),
    Keys: createColumn("key_count", formatCount),
    "Per record": createColumn("nanos_per_record", formatNanos),
    "Records/s": createColumn("records_per_second", formatCount),
    "Queries/s": createColumn("queries_per_second", formatCount),
    Lag: createColumn("source_lag_records", formatCount),
    "Key groups": createColumn("key_group_count", createKeyGroupCell),
    Address: createColumn("address"),
    Zone: createColumn("zone"),
    "Sample age": createColumn("statistics_age_ms", formatMillis),
  },
});

const renderHotKeyTable = createTable("hot-keys", {
  getKey: (hotKey) => `${hotKey.stage} ${hotKey.key}`,
  columns: {
    Key: createColumn("key", (key) => createElement("a", { href: `#${new URLSearchParams({ key })}` }, key)),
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

function createExtremes([title, field, format]) {
  const workers = currentWorkers.filter((worker) => worker[field] > 0).sort((a, b) => b[field] - a[field]);
  if (workers.length === 0) return [];
  return [createElement("span", {}, `${title}: `, createElement("b", {}, workers[0].name), `, ${format(workers[0][field])}`)];
}

function listHotKeys(worker) {
  return worker.hot_keys.map((hotKey) => ({ ...hotKey, worker: worker.name, rate: hotKey.record_fraction * worker.records_per_second }));
}

export function renderWorkers(workers) {
  currentWorkers = workers;
  renderMatchingWorkers();
  setContent("extremes", ...EXTREMES.flatMap(createExtremes));
  const hotKeys = workers.flatMap(listHotKeys).sort((a, b) => b.rate - a.rate);
  renderHotKeyTable(hotKeys.slice(0, MAX_HOT_KEY_COUNT));
}

filterInput.oninput = renderMatchingWorkers;
