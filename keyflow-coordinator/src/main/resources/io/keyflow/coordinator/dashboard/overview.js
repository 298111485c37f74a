// The job's present state: its problems, its protection, its graph and its hot keys.
import { createElement, createFact, formatBytes, formatCount, formatMillis, formatQuantity, formatTime, setContent } from "./format.js";
import { createGraph } from "./graph.js";
import { renderCurrentSample, setCurrentOperators } from "./history.js";
import { renderHotKeys } from "./hot-keys.js";
import { createStateLabel } from "./panels.js";
import { MAX_HEALTHY_LAG_MILLIS, hasTotals, listLostWorkerNames } from "./status.js";

const MAX_NOTICE_COUNT = 5;
/** The leader keeps at most this many incidents of one kind open. */
const MAX_LISTED_LOST_COUNT = 10;
const renderGraph = createGraph("graph");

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

function describeBackups({ state, unprotected_key_group_count: count, underprotected_key_group_count: partialCount }) {
  if (count > 0) return [`${count} key groups have none`, true];
  if (state !== "RUNNING") return ["Unknown", true];
  return partialCount > 0 ? [`${partialCount} key groups have too few`, true] : ["Every key group has one", false];
}

function describeRedundancy({ state, redundancy_gaps: gaps }) {
  if (gaps.length > 0) return [gaps.join(" "), true];
  return state === "RUNNING" ? ["One machine can be lost", false] : ["Unknown", true];
}

/** Each function returns a fact's text, and whether it needs attention. */
const FACTS = {
  Job: describeJob,
  Redundancy: describeRedundancy,
  Backups: describeBackups,
  "Durable checkpoint": (status) => [`${status.completed_checkpoint_id}, ${formatMillis(status.checkpoint_age_ms)} old`, false],
  Handoff: ({ handoff }) => [handoff ? `${handoff.phase}: ${handoff.cause}` : "None", Boolean(handoff)],
  "Held keys": describeHeldKeys,
  Zones: ({ zones }) => [zones.map((zone) => `${zone.name}: ${formatQuantity(zone.worker_count, "worker")}`).join(", ") || "None", false],
};

const createNotice = (...children) => createElement("p", { className: "notice" }, ...children);

function describeState(status) {
  const isDegraded =
    status.health !== "HEALTHY" || status.wait_reasons.length > 0 || status.source_lag_outdated || status.lag_ms > MAX_HEALTHY_LAG_MILLIS;
  return status.state === "RUNNING" && isDegraded ? "RUNNING, DEGRADED" : status.state;
}

function renderState(state) {
  setContent("state", createStateLabel(state));
  document.title = `${state} · Keyflow`;
}

/** A wait reason is also an incident, whose kind is its code. The graph explains an overload. */
function renderNotices({ wait_reasons: reasons, incidents, bottleneck }) {
  const shownKinds = new Set([...reasons.map((reason) => reason.code), bottleneck && "OVERLOAD"]);
  const notices = [
    ...reasons.map((reason) => reason.message),
    ...incidents.filter(({ kind }) => !shownKinds.has(kind)).map((incident) => `Since ${formatTime(incident.start_time_ms)}: ${incident.cause}`),
  ];
  const omittedCount = notices.length - MAX_NOTICE_COUNT;
  if (omittedCount > 1) notices.splice(MAX_NOTICE_COUNT, omittedCount, `keyflow status lists ${omittedCount} more.`);
  setContent("notices", ...notices.map((notice) => createNotice(notice)));
}

function renderSummary(status) {
  const suspectedCount = status.workers.filter((worker) => worker.state === "SUSPECTED").length;
  const lostCount = listLostWorkerNames(status).length;
  const workerCounts = [
    formatQuantity(status.workers.length - suspectedCount, "worker"),
    ...(suspectedCount > 0 ? [`${suspectedCount} suspected`] : []),
    ...(lostCount > 0 ? [`${lostCount >= MAX_LISTED_LOST_COUNT ? "at least " : ""}${lostCount} lost`] : []),
  ];
  const sizes = hasTotals(status) ? [`${formatCount(status.key_count)} keys`, formatBytes(status.state_bytes)] : ["keys unknown"];
  setContent("summary", [`leader ${status.leader}`, `attempt ${status.attempt}`, workerCounts.join(", "), ...sizes].join(" · "));
}

function describeBottleneck(status) {
  if (status.bottleneck) return createElement("span", { className: "advice" }, status.bottleneck.message);
  if (status.state !== "RUNNING") return `The job is ${status.state}.`;
  return hasTotals(status) ? "No operator is saturated." : "The bottleneck is unknown, because a worker has no current sample.";
}

/** Shows the figures that are sums over all workers only if `hasTotals`. */
function renderLoad(status) {
  const isComplete = hasTotals(status);
  const operators = status.operators.map((operator) => ({ ...operator, load: isComplete || status.bottleneck ? operator.load : null }));
  setContent("bottleneck", describeBottleneck(status));
  renderGraph(operators, status.bottleneck?.operator);
  renderHotKeys(status.hot_keys, isComplete ? "None" : "Unknown");
  setCurrentOperators(status.operators);
  renderCurrentSample({
    records_per_second: isComplete ? status.records_per_second : null,
    queries_per_second: isComplete ? status.queries_per_second : null,
    lag_ms: status.lag_ms,
    source_lag_records: isComplete && !status.source_lag_outdated ? status.source_lag_records : null,
    worker_count: status.workers.filter((worker) => worker.key_group_count > 0 && worker.state !== "SUSPECTED").length,
    operators: operators.flatMap(({ id, load }) => (load ? { id, ...load } : [])),
  });
}

export function renderOverview(status) {
  renderState(describeState(status));
  renderSummary(status);
  renderNotices(status);
  const facts = Object.entries(FACTS).map(([title, describeFact]) => [title, ...describeFact(status)]);
  setContent("facts", ...facts.map(([title, text, needsAttention]) => createFact(title, needsAttention ? "warning" : "", text)));
  setContent("rejected-count", formatCount(status.rejected_record_count));
  renderLoad(status);
}

export function renderUnknownState(...notice) {
  renderState("UNKNOWN");
  setContent("notices", createNotice(...notice));
  renderCurrentSample(undefined);
}
