// Polls the admin API. Each path has its own loop, so a failure dates and dims only the panels that it concerns.
import { coordinatorHosts, fetchJson, fetchStatus, hasToken, storeToken } from "./api.js";
import { createElement, formatTime, setContent, setOutdated } from "./format.js";
import { startLookup, updateLookup } from "./lookup.js";
import { renderOverview, renderUnknownState } from "./overview.js";
import { renderCheckpoints, renderCoordinators, renderRecoveries, renderRejectedRecords } from "./panels.js";
import { renderWorkers } from "./workers.js";

const POLL_INTERVAL_MILLIS = 1000;
/** A paused leader fails a request only at its timeout. */
const MAX_UNDIMMED_WAIT_MILLIS = 1000;
const STATUS_ELEMENT_IDS = ["summary", "facts", "charts", "extremes", "workers", "hot-keys", "coordinators", "recoveries"];
const signInForm = document.getElementById("sign-in");
const tokenInput = document.getElementById("token");
/** Undefined while the latest request has failed. */
let currentStatus;
let jobFingerprint;

/** After a failure, calls `onFailure` with the error and a sentence that dates what the elements show. */
async function pollForever(elementIds, refresh, onFailure) {
  for (let refreshMillis; ; await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS))) {
    const timer = setTimeout(() => elementIds.forEach((id) => setOutdated(id, true)), MAX_UNDIMMED_WAIT_MILLIS);
    try {
      await refresh();
      refreshMillis = Date.now();
      elementIds.forEach((id) => setOutdated(id, false));
    } catch (error) {
      elementIds.forEach((id) => setOutdated(id, true));
      onFailure(error, refreshMillis ? `Not updated since ${formatTime(refreshMillis)}. ` : "");
    }
    clearTimeout(timer);
  }
}

async function refreshStatus() {
  currentStatus = await fetchStatus();
  signInForm.hidden = true;
  renderOverview(currentStatus);
  renderWorkers(currentStatus);
  updateLookup(currentStatus);
  renderCoordinators(currentStatus.coordinators);
  renderRecoveries(currentStatus.recoveries.toReversed());
  if (jobFingerprint !== currentStatus.job_fingerprint) {
    const job = await fetchJson("/v1/job");
    // This coordinator may still be loading a deployed job.
    if (job.fingerprint === currentStatus.job_fingerprint || !jobFingerprint) startLookup(job);
    jobFingerprint = currentStatus.job_code.deployment_id ? job.fingerprint : currentStatus.job_fingerprint;
  }
}

function renderStatusFailure(error, dateText) {
  currentStatus = undefined;
  updateLookup(undefined);
  if (error.status === 401) {
    signInForm.hidden = false;
    renderUnknownState(dateText, hasToken() ? "The cluster refused the token." : "Enter a read or admin token.");
    return;
  }
  const links = [...coordinatorHosts].flatMap((host) => [" ", createElement("a", { href: `//${host}/${location.hash}` }, host)]);
  renderUnknownState(dateText, `${error.message} Looking for the leader among:`, ...links);
}

function pollTable(id, path, render) {
  async function refreshTable() {
    render(await fetchJson(path));
    setContent(`${id}-problem`);
  }
  pollForever([id], refreshTable, (error, dateText) => setContent(`${id}-problem`, dateText, currentStatus ? error.message : ""));
}

// The input's pattern refuses what a header cannot carry.
signInForm.onsubmit = (event) => {
  event.preventDefault();
  storeToken(tokenInput.value);
};
pollForever(STATUS_ELEMENT_IDS, refreshStatus, renderStatusFailure);
pollTable("checkpoints", "/v1/checkpoints", ({ checkpoints }) => renderCheckpoints(checkpoints.toReversed()));
pollTable("rejected", "/v1/rejected", ({ records }) => renderRejectedRecords(records));
