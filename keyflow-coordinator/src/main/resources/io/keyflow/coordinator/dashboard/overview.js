// The job's state, its wait reasons, its protection and its charts.
import { createChart } from "./chart.js";
import { createElement, formatBytes, formatCount, formatMillis, setContent } from "./format.js";
import { createStateLabel } from "./panels.js";

const MAX_NOTICE_COUNT = 5;
const MAX_HEALTHY_LAG_MILLIS = 5000;
const chartsByField = {
  records_per_second: createChart("Records/s", formatCount),
  queries_per_second: createChart("Queries/s", formatCount),
  source_lag_records: createChart("Lag in records", formatCount),
  lag_ms: createChart("Lag in time", formatMillis),
};

/** Each function returns a fact's text, and whether it needs attention. */
const FACTS = {
  Redundancy: ({ redundancy_gaps: gaps }) => [gaps.join(" ") || "One machine can be lost", gaps.length > 0],
  Backups: ({ unprotected_key_group_count: count }) => [count > 0 ? `${count} key groups have none` : "Every key group has one", count > 0],
  "Durable checkpoint": (status) => [`${status.completed_checkpoint_id}, ${formatMillis(status.checkpoint_age_ms)} old`, false],
  Handoff: ({ handoff }) => [handoff ? `${handoff.phase}: ${handoff.cause}` : "None", Boolean(handoff)],
  "Held keys": ({ held_key_count: count, held_bytes: bytes }) => [count > 0 ? `${count}, ${formatBytes(bytes)}` : "None", count > 0],
  Zones: ({ zones }) => [zones.map((zone) => `${zone.name}: ${zone.worker_count} workers`).join(", ") || "None", false],
};

const createNotice = (...children) => createElement("p", { className: "notice" }, ...children);

function createFact(title, [text, needsAttention]) {
  return createElement("div", {}, createElement("dt", {}, title), createElement("dd", { className: needsAttention ? "warning" : "" }, text));
}

function describeState(status) {
  const isDegraded = status.wait_reasons.length > 0 || status.source_lag_outdated || status.lag_ms > MAX_HEALTHY_LAG_MILLIS;
  return status.state === "RUNNING" && isDegraded ? "RUNNING, DEGRADED" : status.state;
}

function renderWaitReasons(reasons) {
  const messages = reasons.slice(0, MAX_NOTICE_COUNT).map((reason) => reason.message);
  if (reasons.length > MAX_NOTICE_COUNT) messages.push(`keyflow status lists ${reasons.length - MAX_NOTICE_COUNT} more.`);
  setContent("notices", ...messages.map((message) => createNotice(message)));
}

export function renderOverview(status) {
  setContent("state", createStateLabel(describeState(status)));
  const totals = [
    `leader ${status.leader}`,
    `attempt ${status.attempt}`,
    `${status.workers.length} workers`,
    `${formatCount(status.key_count)} keys`,
    formatBytes(status.state_bytes),
  ];
  setContent("summary", totals.join(" · "));
  setContent("facts", ...Object.entries(FACTS).map(([title, describeFact]) => createFact(title, describeFact(status))));
  setContent("rejected-count", formatCount(status.rejected_record_count));
  renderWaitReasons(status.wait_reasons);
  const values = status.source_lag_outdated ? { ...status, source_lag_records: null } : status;
  Object.entries(chartsByField).forEach(([field, addSample]) => addSample(values[field]));
}

export function renderUnknownState(...notice) {
  setContent("state", createStateLabel("UNKNOWN"));
  setContent("notices", createNotice(...notice));
  Object.values(chartsByField).forEach((addSample) => addSample(null));
}
