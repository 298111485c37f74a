// Shows one key's live value. The URL fragment holds the key and the view, so a lookup can be linked.
import { coordinatorHosts, createHeaders } from "./api.js";
import { createElement, formatMillis, formatTime, setContent, setOutdated } from "./format.js";
import { MAX_HEALTHY_LAG_MILLIS } from "./status.js";
import { subscribeToKey } from "./subscribe.js";

/** A worker that the leader still lists as serving after this time is not down. */
const FAILURE_DETECTION_MILLIS = 5000;

const keyInput = document.getElementById("key");
const viewSelect = document.getElementById("view");
let subscription = new AbortController();
let job;
/** Undefined while no leader answers. */
let currentStatus;
/** The key of the latest link, until the user edits it. An input element cannot hold its line breaks. */
let linkedKey;
/** The subscription's latest event, if any: an answer `{ owner, isFound, receiptMillis }` or a problem `{ owner, error }`. */
let lastEvent;
/** The start of the period in which the owner is serving and connections to it fail. */
let unreachableSinceMillis;

const isWorkerServing = (name) => currentStatus?.workers.some((worker) => worker.name === name && ["SERVING", "DRAINING"].includes(worker.state));

/** Indents JSON without passing its numbers through floating point. */
function indentJson(text) {
  const keepNumberText = (_, value, context) => (typeof value === "number" && context ? JSON.rawJSON(context.source) : value);
  return JSON.rawJSON ? JSON.stringify(JSON.parse(text, keepNumberText), null, 2) : text;
}

function renderOutcome(className, outcome, detail) {
  setContent("outcome", createElement("span", { className }, outcome), ` ${detail}`);
}

function renderProblem(message) {
  renderOutcome("warning", "No current answer.", message);
  setOutdated("envelope", true);
}

function renderAnswer({ owner, isFound, receiptMillis }) {
  const isLive = currentStatus?.lag_ms <= MAX_HEALTHY_LAG_MILLIS;
  const lagText = currentStatus ? `The job now lags by ${formatMillis(currentStatus.lag_ms)}` : "The job's lag is unknown";
  const origin = `Key group ${owner.key_group} on ${owner.worker}. ${isLive ? "Live" : lagText}, last update at ${formatTime(receiptMillis)}`;
  renderOutcome(isFound && isLive ? "healthy" : "warning", isFound ? "Found." : "Not found.", origin);
  setOutdated("envelope", !isLive);
}

/** A subscription is silent during a recovery, and its errors do not name the job's state, so the status has priority. */
function describeJobProblem(owner) {
  if (currentStatus?.state === "SUSPENDED") return "The job is suspended. keyflow resume continues it.";
  if (!currentStatus || currentStatus.state === "RUNNING" || isWorkerServing(owner?.worker)) return undefined;
  return `The job is ${currentStatus.state}${owner ? `, and ${owner.worker} is not serving` : ""}.`;
}

function describeError({ error, owner }) {
  if (!currentStatus) return "No leader answers, and workers serve only while they have its lease. Retrying.";
  if (!owner) return `No coordinator names the key's owner: ${error.message}`;
  if (!(error instanceof TypeError)) return error.message;
  if (performance.now() - unreachableSinceMillis >= FAILURE_DETECTION_MILLIS) {
    return `${owner.worker} is serving, but this browser cannot reach ${owner.http_address}, does not trust its certificate, or ${location.origin} is not in query.cors-origins.`;
  }
  return `The key's owner, ${owner.worker}, does not answer. Retrying.`;
}

function renderLastEvent() {
  if (!lastEvent) return;
  const isUnreachable = lastEvent.error instanceof TypeError && isWorkerServing(lastEvent.owner?.worker);
  unreachableSinceMillis = isUnreachable ? (unreachableSinceMillis ?? performance.now()) : undefined;
  const problem = describeJobProblem(lastEvent.owner) ?? (lastEvent.error && describeError(lastEvent));
  if (problem === undefined) renderAnswer(lastEvent);
  else renderProblem(problem);
}

function recordEvent(event) {
  if (event.owner?.worker !== lastEvent?.owner?.worker) unreachableSinceMillis = undefined;
  lastEvent = event;
  renderLastEvent();
}

function stopLookup() {
  subscription.abort();
  lastEvent = undefined;
  setContent("envelope");
}

function lookUpKey() {
  const target = { key: linkedKey ?? keyInput.value, view: viewSelect.value };
  history.replaceState(null, "", `#${new URLSearchParams(target)}`);
  setContent("outcome", "Reading…");
  stopLookup();
  subscription = new AbortController();
  subscribeToKey({
    ...target,
    seedUrls: [...coordinatorHosts].map((host) => `${location.protocol}//${host}`),
    headers: createHeaders(),
    signal: subscription.signal,
    onAnswer(envelope, owner) {
      setContent("envelope", indentJson(envelope));
      recordEvent({ owner, isFound: JSON.parse(envelope).value !== null, receiptMillis: Date.now() });
    },
    onProblem: (error, owner) => recordEvent({ owner, error }),
  }).catch((error) => {
    lastEvent = undefined;
    renderProblem(error.message);
  });
}

function lookUpLinkedKey() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (!fragment.has("key")) return;
  linkedKey = fragment.get("key");
  keyInput.value = linkedKey;
  const stage = fragment.get("stage");
  const views = stage === null ? job.views : (new Map(Object.entries(job.views_by_stage ?? {})).get(stage) ?? []);
  const view = fragment.get("view") ?? (views.includes(viewSelect.value) ? viewSelect.value : views[0]);
  if (views.includes(view)) {
    viewSelect.value = view;
    lookUpKey();
  } else {
    stopLookup();
    renderProblem(`${stage === null ? "The job" : `The stage '${stage}'`} has no view${view === undefined ? "" : ` '${view}'`}.`);
  }
}

export function updateLookup(status) {
  currentStatus = status;
  renderLastEvent();
}

export function startLookup(jobDescription) {
  job = jobDescription;
  setContent("view", ...job.views.map((view) => createElement("option", {}, view)));
  window.onhashchange = () => {
    lookUpLinkedKey();
    keyInput.focus();
  };
  viewSelect.onchange = () => keyInput.value && lookUpKey();
  document.querySelector("#lookup fieldset").disabled = false;
  lookUpLinkedKey();
}

keyInput.oninput = () => (linkedKey = undefined);
document.getElementById("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUpKey();
};
