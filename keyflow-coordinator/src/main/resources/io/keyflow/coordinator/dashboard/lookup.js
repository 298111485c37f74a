// Shows one key's live value. The URL fragment holds the key and the view, so a lookup can be linked.
import { coordinatorHosts, createHeaders } from "./api.js";
import { createElement, formatTime, setContent, setOutdated } from "./format.js";
import { subscribeToKey } from "./subscribe.js";

/** A worker that the leader still lists as serving after this time is not down. */
const FAILURE_DETECTION_MILLIS = 5000;

const keyInput = document.getElementById("key");
const viewSelect = document.getElementById("view");
let subscription = new AbortController();
let isWorkerServing;

/** Indents JSON without passing its numbers through floating point. */
function indentJson(text) {
  const keepNumberText = (_, value, context) => (typeof value === "number" && context ? JSON.rawJSON(context.source) : value);
  return JSON.rawJSON ? JSON.stringify(JSON.parse(text, keepNumberText), null, 2) : text;
}

function renderOutcome(className, outcome, detail) {
  setContent("outcome", createElement("span", { className }, outcome), ` ${detail}`);
}

function renderAnswer(envelope, owner) {
  const origin = `Key group ${owner.key_group} on ${owner.worker}. Live, last update at ${formatTime(Date.now())}`;
  if (JSON.parse(envelope).value === null) renderOutcome("warning", "Not found.", origin);
  else renderOutcome("healthy", "Found.", origin);
  setContent("envelope", indentJson(envelope));
  setOutdated("envelope", false);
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

function lookUpKey() {
  const target = { key: keyInput.value, view: viewSelect.value };
  history.replaceState(null, "", `#${new URLSearchParams(target)}`);
  setContent("outcome", "Reading…");
  setContent("envelope");
  subscription.abort();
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
      problemStartMillis ??= performance.now();
      renderProblem(describeProblem(error, owner, performance.now() - problemStartMillis));
    },
  }).catch((error) => renderProblem(error.message));
}

function lookUpLinkedKey() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (!fragment.has("key")) return;
  keyInput.value = fragment.get("key");
  viewSelect.value = fragment.get("view") ?? viewSelect.value;
  lookUpKey();
}

/** `servingPredicate` tells whether the current status lists a worker of that name as serving. */
export function startLookup(views, servingPredicate) {
  isWorkerServing = servingPredicate;
  setContent("view", ...views.map((view) => createElement("option", {}, view)));
  window.onhashchange = lookUpLinkedKey;
  viewSelect.onchange = () => keyInput.value && lookUpKey();
  document.querySelector("#lookup fieldset").disabled = false;
  lookUpLinkedKey();
}

document.getElementById("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUpKey();
};
