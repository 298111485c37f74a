// The workers and their extremes.
import { allowUnknown, createElement, formatBytes, formatCount, formatMillis, formatRate, setContent } from "./format.js";
import { createColumn, createStateLabel } from "./panels.js";
import { MAX_HEALTHY_LAG_MILLIS, findUnsampledOwner, listLostWorkerNames } from "./status.js";
import { createTable } from "./table.js";

const RATE_FIELDS = ["nanos_per_record", "source_records_per_second", "records_per_second", "queries_per_second"];
const filterInput = document.getElementById("worker-filter");
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const formatNanos = (nanos) => (nanos < 1e6 ? `${Number((nanos / 1e3).toPrecision(3))} µs` : `${Number((nanos / 1e6).toPrecision(3))} ms`);
let currentWorkers = [];

function createKeyGroupCell(count, worker) {
  const title = worker.key_group_ranges.map((range) => `${range.first}–${range.last}`).join(", ");
  return createElement("span", { title }, count);
}

/** A lost worker has no figures. */
const createFigureColumn = (field, format) => createColumn(field, (value, worker) => (worker.state === "LOST" ? "–" : allowUnknown(format)(value)));

const renderWorkerTable = createTable("workers", {
  getKey: (worker) => `${worker.name} ${worker.incarnation}`,
  isOutdated: (worker) => worker.state !== "LOST" && !worker.statistics_current,
  columns: {
    Name: createColumn("name"),
    State: createColumn("state", createStateLabel),
    Size: createFigureColumn("state_bytes", formatBytes),
    Keys: createFigureColumn("key_count", formatCount),
    "Input records/s": createFigureColumn("source_records_per_second", formatRate),
    "Events/s": createFigureColumn("records_per_second", formatRate),
    "Per event": createFigureColumn("nanos_per_record", formatNanos),
    "Queries/s": createFigureColumn("queries_per_second", formatRate),
    Lag: createFigureColumn("source_lag_records", formatCount),
    "Key groups": createColumn("key_group_count", createKeyGroupCell),
    Address: createColumn("address"),
    Zone: createColumn("zone"),
    "Sample age": createColumn("statistics_age_ms", formatMillis),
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

/** The status has 0 for these. */
function markUnknownFigures(worker, status) {
  const marked = { ...worker };
  if (!worker.statistics_current) RATE_FIELDS.forEach((field) => (marked[field] = null));
  if (!worker.statistics_current || status.source_lag_outdated) marked.source_lag_records = null;
  return marked;
}

const createExtreme = (title, ...children) => createElement("span", {}, `${title}: `, ...children);

/** The leader names the slowest worker only if it is clearly and lastingly slower than the others. */
function createExtremes(status) {
  const unsampled = findUnsampledOwner(status.workers);
  const unknownText = unsampled && `unknown, ${unsampled.name} has no current sample`;
  function describeMaximum(title, field, format) {
    if (unsampled) return [createExtreme(title, unknownText)];
    const [worker] = currentWorkers.filter((candidate) => candidate.statistics_current && candidate[field] > 0).sort((a, b) => b[field] - a[field]);
    return worker ? [createExtreme(title, createElement("b", {}, worker.name), `, ${format(worker[field])}`)] : [];
  }
  const slowest = status.slowest_worker ? createElement("span", { className: "warning" }, status.slowest_worker) : (unknownText ?? "none");
  return [
    ...describeMaximum("Largest", "state_bytes", formatBytes),
    ...(status.slowest_worker || status.state === "RUNNING" ? [createExtreme("Slowest", slowest)] : []),
    ...(status.lag_ms > MAX_HEALTHY_LAG_MILLIS ? describeMaximum("Most lag", "source_lag_records", (count) => `${formatCount(count)} records`) : []),
  ];
}

export function renderWorkers(status) {
  currentWorkers = [
    ...listLostWorkerNames(status).map((name) => ({ name, state: "LOST", key_group_count: 0, key_group_ranges: [] })),
    ...status.workers.map((worker) => markUnknownFigures(worker, status)),
  ];
  renderMatchingWorkers();
  setContent("extremes", ...createExtremes(status));
}

filterInput.oninput = renderMatchingWorkers;
