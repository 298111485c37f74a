// Polls the admin API. Each path has its own loop, so a failure dates and dims only the panels that it concerns.
import { coordinatorHosts, fetchJson, fetchStatus, hasToken, removeToken, storeToken } from "./api.js";
import { createElement, formatTime, setContent, setOutdated } from "./format.js";
import { refreshHistory, renderHistory } from "./history.js";
import { startLookup, updateLookup } from "./lookup.js";
import { renderOverview, renderUnknownState } from "./overview.js";
import { renderCheckpoints, renderCoordinators, renderRecoveries, renderRejectedRecords } from "./panels.js";
import { renderWorkers } from "./workers.js";

const POLL_INTERVAL_MILLIS = 1000;
/** A paused leader fails a request only at its timeout, so an answer of this age already counts as a failure. */
const MAX_ANSWER_AGE_MILLIS = 2000;
const STATUS_ELEMENT_IDS = ["summary", "facts", "bottleneck", "graph", "hot-keys", "extremes", "workers", "coordinators", "recoveries", "rejected-count"];
const signInForm = document.getElementById("sign-in");
const signOutButton = document.getElementById("sign-out");
const tokenInput = document.getElementById("token");
/** Undefined while the latest request has failed. */
let currentStatus;
let jobFingerprint;
let signInCount = 0;
/** The value of `signInCount` when the latest request for the status began. */
let checkedSignInCount = 0;

/** After a failure, calls `onFailure` with the error and a sentence that dates what the elements show. */
async function pollForever(elementIds, refresh, onFailure) {
  let refreshMillis;
  let isCurrent = false;
  function reportFailure(error) {
    isCurrent = false;
    elementIds.forEach((id) => setOutdated(id, true));
    onFailure(error, refreshMillis ? `Not updated since ${formatTime(refreshMillis)}. ` : "");
  }
  const reportDelay = () => reportFailure(new Error("The leader has not answered yet."));
  for (; ; await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS))) {
    // Timers stop while the computer sleeps, so the age comes from the wall clock.
    const expiryTimer = isCurrent ? setTimeout(reportDelay, refreshMillis + MAX_ANSWER_AGE_MILLIS - Date.now()) : undefined;
    try {
      await refresh();
      refreshMillis = Date.now();
      isCurrent = true;
      elementIds.forEach((id) => setOutdated(id, false));
    } catch (error) {
      reportFailure(error);
    }
    clearTimeout(expiryTimer);
  }
}

async function refreshStatus() {
  checkedSignInCount = signInCount;
  currentStatus = await fetchStatus();
  // The lookup starts again with the new token.
  if (!signInForm.hidden) jobFingerprint = undefined;
  signInForm.hidden = true;
  signOutButton.hidden = !hasToken();
  document.querySelector("main").hidden = false;
  renderOverview(currentStatus);
  renderWorkers(currentStatus);
  updateLookup(currentStatus);
  renderCoordinators(currentStatus.coordinators);
  renderRecoveries(currentStatus.recoveries.toReversed());
  await refreshJob(currentStatus);
}

async function refreshJob(status) {
  if (jobFingerprint === status.job_fingerprint) return;
  const job = await fetchJson("/v1/job");
  // This coordinator may still be loading a deployed job.
  if (job.fingerprint === status.job_fingerprint || !jobFingerprint) startLookup(job);
  jobFingerprint = status.job_code.deployment_id ? job.fingerprint : status.job_fingerprint;
}

function describeRefusal() {
  if (checkedSignInCount < signInCount) return "Checking the token…";
  if (!hasToken()) return "Enter a read or admin token.";
  return `The cluster refused the token${signInCount > 1 ? ` of attempt ${signInCount}` : ""}.`;
}

function renderStatusFailure(error, dateText) {
  currentStatus = undefined;
  updateLookup(undefined);
  if (error.status === 401) {
    signInForm.hidden = false;
    renderUnknownState(dateText, describeRefusal());
    return;
  }
  const links = [...coordinatorHosts].flatMap((host) => [" ", createElement("a", { href: `//${host}/${location.hash}` }, host)]);
  renderUnknownState(dateText, `${error.message} Looking for the leader among:`, ...links);
}

/** Shows a failure in the element `problemId`. The notice of the status explains a failure that concerns all panels. */
function pollPanel(problemId, elementIds, refresh, onFailure = () => {}) {
  async function refreshPanel() {
    await refresh();
    setContent(problemId);
  }
  pollForever(elementIds, refreshPanel, (error, dateText) => {
    setContent(problemId, dateText, currentStatus ? error.message : "");
    onFailure();
  });
}

// The input's pattern refuses what a header cannot carry.
signInForm.onsubmit = (event) => {
  event.preventDefault();
  storeToken(tokenInput.value);
  tokenInput.value = "";
  signInCount++;
  renderUnknownState(describeRefusal());
};
// A new page has none of the data that the token gave access to.
signOutButton.onclick = () => {
  removeToken();
  location.replace("/");
};
pollForever(STATUS_ELEMENT_IDS, refreshStatus, renderStatusFailure);
pollPanel("history-problem", ["charts", "last-overload", "incidents"], refreshHistory, renderHistory);
pollPanel("checkpoints-problem", ["checkpoints"], async () => renderCheckpoints((await fetchJson("/v1/checkpoints")).checkpoints.toReversed()));
pollPanel("rejected-problem", ["rejected"], async () => renderRejectedRecords((await fetchJson("/v1/rejected")).records));
