// The dashboard's tables.
import { createElement, formatBytes, formatCount, formatMillis, formatTime, setContent } from "./format.js";

const MAX_ROW_COUNT = 100;
const HEALTHY_STATES = new Set(["RUNNING", "SERVING", "COMPLETED"]);
const RECOVERY_PHASES = ["Detection", "Commit", "Rollback", "Restore", "Seek", "Replay", "Activation", "Serving"];

export function createStateLabel(state) {
  return createElement("span", { className: HEALTHY_STATES.has(state) ? "healthy" : "warning" }, state);
}

const createWrappedText = (text) => createElement("div", { className: "wrapped" }, text ?? "");

/** `columns` maps each heading to a function from an item to the cell's text or element. */
function renderTable(id, items, columns) {
  // Replacing the table would clear the text that the user is selecting.
  if (!getSelection().isCollapsed && document.getElementById(id).contains(getSelection().anchorNode)) return;
  const createCell = (content) => createElement("td", typeof content === "string" ? { title: content } : {}, content);
  const createRow = (item) => createElement("tr", {}, ...Object.values(columns).map((select) => createCell(select(item) ?? "")));
  const headings = createElement("tr", {}, ...Object.keys(columns).map((heading) => createElement("th", {}, heading)));
  const table = createElement("table", {}, headings, ...items.slice(0, MAX_ROW_COUNT).map(createRow));
  if (items.length === 0) table.createCaption().append("None");
  if (items.length > MAX_ROW_COUNT) table.createCaption().append(`The first ${MAX_ROW_COUNT} of ${items.length}`);
  setContent(id, table);
}

/** Lists workers that are not serving first, so that a problem is visible among 1,000. */
export function renderWorkers(workers) {
  const filter = document.getElementById("worker-filter").value.toLowerCase();
  const compareNames = new Intl.Collator("en", { numeric: true }).compare;
  const matches = workers
    .filter((worker) => `${worker.name} ${worker.machine} ${worker.state}`.toLowerCase().includes(filter))
    .sort((a, b) => HEALTHY_STATES.has(a.state) - HEALTHY_STATES.has(b.state) || compareNames(a.name, b.name));
  renderTable("workers", matches, {
    Name: (worker) => worker.name,
    Address: (worker) => worker.address,
    State: (worker) => createStateLabel(worker.state),
    "Key groups": (worker) => worker.key_group_ranges.map((range) => `${range.first}–${range.last}`).join(", "),
    Keys: (worker) => formatCount(worker.key_count),
    Size: (worker) => formatBytes(worker.state_bytes),
    "Records/s": (worker) => formatCount(worker.records_per_second),
    "Queries/s": (worker) => formatCount(worker.queries_per_second),
    Lag: (worker) => formatCount(worker.source_lag_records),
    "Sample age": (worker) => formatMillis(worker.statistics_age_ms),
  });
}

export function renderHotKeys(workers) {
  const hotKeys = workers
    .flatMap((worker) =>
      worker.hot_keys.map((hotKey) => ({ ...hotKey, worker: worker.name, rate: hotKey.record_fraction * worker.records_per_second })),
    )
    .sort((a, b) => b.rate - a.rate);
  renderTable("hot-keys", hotKeys, {
    Key: (hotKey) => createElement("a", { href: `#${new URLSearchParams({ key: hotKey.key })}` }, hotKey.key),
    Stage: (hotKey) => hotKey.stage,
    Worker: (hotKey) => hotKey.worker,
    "Records/s": (hotKey) => formatCount(hotKey.rate),
  });
}

function createPhaseCell(recovery, phase) {
  const millis = recovery[`${phase.toLowerCase()}_ms`];
  const cell = createElement("div", {}, formatMillis(millis));
  if (millis != null && recovery.serving_ms) cell.append(createElement("progress", { max: recovery.serving_ms, value: millis }));
  return cell;
}

export function renderRecoveries(recoveries) {
  renderTable("recoveries", recoveries.toReversed(), {
    Attempt: (recovery) => recovery.attempt,
    Start: (recovery) => formatTime(recovery.origin_time_ms),
    Cause: (recovery) => createWrappedText(recovery.cause),
    ...Object.fromEntries(RECOVERY_PHASES.map((phase) => [phase, (recovery) => createPhaseCell(recovery, phase)])),
  });
}

export function renderCheckpoints(checkpoints) {
  renderTable("checkpoints", checkpoints.toReversed(), {
    ID: (checkpoint) => checkpoint.id,
    Start: (checkpoint) => formatTime(checkpoint.trigger_time_ms),
    Status: (checkpoint) => createStateLabel(checkpoint.status),
    Duration: (checkpoint) => formatMillis(checkpoint.duration_ms),
    Written: (checkpoint) => formatBytes(checkpoint.size_bytes),
    "Slowest worker": (checkpoint) => checkpoint.slowest_worker?.name,
    Alignment: (checkpoint) => formatMillis(checkpoint.slowest_worker?.alignment_ms),
    Upload: (checkpoint) => formatMillis(checkpoint.slowest_worker?.upload_ms),
    Failure: (checkpoint) => createWrappedText(checkpoint.failure),
  });
}

export function renderRejectedRecords(records) {
  renderTable("rejected", records, {
    Partition: (record) => record.partition,
    Offset: (record) => record.offset,
    Cause: (record) => createWrappedText(record.cause),
  });
}
