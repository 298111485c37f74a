// The job's state, its wait reasons, its protection and its charts.
import { createChart } from "./chart.js";
import { createElement, formatBytes, formatCount, formatMillis, setContent } from "./format.js";
import { createStateLabel } from "./panels.js";
import { findUnsampledOwner } from "./workers.js";

const MAX_NOTICE_COUNT = 5;
export const MAX_HEALTHY_LAG_MILLIS = 5000;
const chartsByField = {
  records_per_second: createChart("Records/s", formatCount),
  queries_per_second: createChart("Queries/s", formatCount),
  source_lag_records: createChart("Lag in records", formatCount),
  lag_ms: createChart("Lag in time", formatMillis),
};

/** The status sums the samples of the workers, so its totals are too low unless every owner has a current one. */
const hasTotals = (status) => status.state === "RUNNING" && !findUnsampledOwner(status.workers);

function describeHeldKeys(status) {
  const count = status.held_key_count;
  if (!hasTotals(status)) return [count > 0 ? `Unknown, ${count} last reported` : "Unknown", true];
  return [count > 0 ? `${count}, ${formatBytes(status.held_bytes)}` : "None", count > 0];
}

function describeJob({ job_code: code, deployment }) {
  if (deployment) return [`Deployment ${deployment.phase}${deployment.message ? `: ${deployment.message}` : ""}`, true];
  const name = code.class_name.split(".").at(-1);
  if (!code.deployment_id) return [name, false];
  return [`${name}, jar ${code.jar_sha256.slice(0, 12)}, deployed ${new Date(code.deploy_time_ms).toLocaleString()}`, false];
}

/** Each function returns a fact's text, and whether it needs attention. */
const FACTS = {
  Job: describeJob,
  Redundancy: ({ redundancy_gaps: gaps }) => [gaps.join(" ") || "One machine can be lost", gaps.length > 0],
  Backups: ({ unprotected_key_group_count: count, underprotected_key_group_count: partialCount }) => {
    if (count > 0) return [`${count} key groups have none`, true];
    return partialCount > 0 ? [`${partialCount} key groups have too few`, true] : ["Every key group has one", false];
  },
  "Durable checkpoint": (status) => [`${status.completed_checkpoint_id}, ${formatMillis(status.checkpoint_age_ms)} old`, false],
  Handoff: ({ handoff }) => [handoff ? `${handoff.phase}: ${handoff.cause}` : "None", Boolean(handoff)],
  "Held keys": describeHeldKeys,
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
  const suspectedCount = status.workers.filter((worker) => worker.state === "SUSPECTED").length;
  const totals = [
    `leader ${status.leader}`,
    `attempt ${status.attempt}`,
    `${status.workers.length - suspectedCount} workers${suspectedCount > 0 ? `, ${suspectedCount} suspected` : ""}`,
    ...(hasTotals(status) ? [`${formatCount(status.key_count)} keys`, formatBytes(status.state_bytes)] : ["keys unknown"]),
  ];
  setContent("summary", totals.join(" · "));
  setContent("facts", ...Object.entries(FACTS).map(([title, describeFact]) => createFact(title, describeFact(status))));
  setContent("rejected-count", formatCount(status.rejected_record_count));
  renderWaitReasons(status.wait_reasons);
  const values = { ...status };
  if (status.source_lag_outdated) values.source_lag_records = null;
  if (!hasTotals(status)) Object.assign(values, { records_per_second: null, queries_per_second: null });
  Object.entries(chartsByField).forEach(([field, addSample]) => addSample(values[field]));
}

export function renderUnknownState(...notice) {
  setContent("state", createStateLabel("UNKNOWN"));
  setContent("notices", createNotice(...notice));
  Object.values(chartsByField).forEach((addSample) => addSample(null));
}
