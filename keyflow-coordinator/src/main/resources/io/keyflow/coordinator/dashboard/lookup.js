// Shows one key's live value. The URL fragment holds the key and the view, so a lookup can be linked.
import { coordinatorHosts, createHeaders } from "./api.js";
import { createElement, formatMillis, formatTime, setContent, setOutdated } from "./format.js";
import { MAX_HEALTHY_LAG_MILLIS } from "./overview.js";
import { subscribeToKey } from "./subscribe.js";

/** A worker that the leader still lists as serving after this time is not down. */
const FAILURE_DETECTION_MILLIS = 5000;

const keyInput = document.getElementById("key");
const viewSelect = document.getElementById("view");
let subscription = new AbortController();
let job;
/** Undefined while no leader answers. */
let currentStatus;
/** The subscription's latest answer, unless a problem has followed it. */
let lastAnswer;

const isWorkerServing = (name) => currentStatus?.workers.some((worker) => worker.name === name && ["SERVING", "DRAINING"].includes(worker.state));

/** Indents JSON without passing its numbers through floating point. */
function indentJson(text) {
  const keepNumberText = (_, value, context) => (typeof value === "number" && context ? JSON.rawJSON(context.source) : value);
  return JSON.rawJSON ? JSON.stringify(JSON.parse(text, keepNumberText), null, 2) : text;
}

function renderOutcome(className, outcome, detail) {
  setContent("outcome", createElement("span", { className }, outcome), ` ${detail}`);
}

/** A subscription is silent during a recovery and while the input is late, so only the status shows those. */
function renderAnswerState() {
  const { owner, isFound, receiptMillis } = lastAnswer;
  if (currentStatus && currentStatus.state !== "RUNNING" && !isWorkerServing(owner.worker)) {
    renderProblem(`The job is ${currentStatus.state}, and ${owner.worker} is not serving.`);
    return;
  }
  const isLagging = currentStatus?.lag_ms > MAX_HEALTHY_LAG_MILLIS;
  let liveness = currentStatus ? "Live" : "The job's lag is unknown";
  if (isLagging) liveness = `The job now lags by ${formatMillis(currentStatus.lag_ms)}`;
  const origin = `Key group ${owner.key_group} on ${owner.worker}. ${liveness}, last update at ${formatTime(receiptMillis)}`;
  renderOutcome(isFound && !isLagging ? "healthy" : "warning", isFound ? "Found." : "Not found.", origin);
  setOutdated("envelope", isLagging);
}

function renderAnswer(envelope, owner) {
  lastAnswer = { owner, isFound: JSON.parse(envelope).value !== null, receiptMillis: Date.now() };
  setContent("envelope", indentJson(envelope));
  renderAnswerState();
}

function renderProblem(message) {
  renderOutcome("warning", "No current answer.", message);
  setOutdated("envelope", true);
}

function describeProblem(error, owner, durationMillis) {
  if (!owner) return `No coordinator names the key's owner: ${error.message}`;
  if (!(error instanceof TypeError)) return error.message;
  if (durationMillis < FAILURE_DETECTION_MILLIS || !isWorkerServing(owner.worker)) {
    return `The key's owner, ${owner.worker}, does not answer. Retrying.`;
  }
  return `${owner.worker} is serving, but this browser cannot reach ${owner.http_address}, does not trust its certificate, or ${location.origin} is not in query.cors-origins.`;
}

function stopLookup() {
  subscription.abort();
  lastAnswer = undefined;
  setContent("envelope");
}

function lookUpKey() {
  const target = { key: keyInput.value, view: viewSelect.value };
  history.replaceState(null, "", `#${new URLSearchParams(target)}`);
  setContent("outcome", "Reading…");
  stopLookup();
  subscription = new AbortController();
  let problemStartMillis;
  subscribeToKey({
    ...target,
    seedUrls: [...coordinatorHosts].map((host) => `${location.protocol}//${host}`),
    headers: createHeaders(),
    signal: subscription.signal,
    onAnswer(envelope, owner) {
      problemStartMillis = undefined;
      renderAnswer(envelope, owner);
    },
    onProblem(error, owner) {
      lastAnswer = undefined;
      problemStartMillis ??= performance.now();
      renderProblem(describeProblem(error, owner, performance.now() - problemStartMillis));
    },
  }).catch((error) => {
    lastAnswer = undefined;
    renderProblem(error.message);
  });
}

function lookUpLinkedKey() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (!fragment.has("key")) return;
  keyInput.value = fragment.get("key");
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
  if (lastAnswer) renderAnswerState();
}

export function startLookup(jobDescription) {
  job = jobDescription;
  setContent("view", ...job.views.map((view) => createElement("option", {}, view)));
  window.onhashchange = lookUpLinkedKey;
  viewSelect.onchange = () => keyInput.value && lookUpKey();
  document.querySelector("#lookup fieldset").disabled = false;
  lookUpLinkedKey();
}

document.getElementById("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUpKey();
};
