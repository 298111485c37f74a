// Reads one key from its owner. The URL fragment holds the key and the view, so a lookup can be linked.
import { fetchJson, sendRequest } from "./api.js";
import { createElement, setContent } from "./format.js";

const keyInput = document.getElementById("key");
const viewSelect = document.getElementById("view");
let lookupCount = 0;

/** Indents JSON without passing its numbers through floating point. */
function indentJson(text) {
  const keepNumberText = (_, value, context) => (typeof value === "number" && context ? JSON.rawJSON(context.source) : value);
  return JSON.rawJSON ? JSON.stringify(JSON.parse(text, keepNumberText), null, 2) : text;
}

async function fetchAnswer(key, view) {
  const [encodedKey, encodedView] = [key, view].map(encodeURIComponent);
  const owner = await fetchJson(`/v1/locations/${encodedKey}`);
  const response = await sendRequest(`//${owner.http_address}/v1/state/${encodedView}/${encodedKey}`).catch(() => {
    throw new Error(
      `this browser cannot reach ${owner.http_address}, does not trust its certificate, or ${location.origin} is not in query.cors-origins.`,
    );
  });
  if (response.type === "opaqueredirect") throw new Error("the key has just moved. Read it again.");
  return `Key group ${owner.key_group} on ${owner.worker}\n${indentJson(await response.text())}`;
}

async function lookUpKey() {
  const lookupNumber = ++lookupCount;
  history.replaceState(null, "", `#${new URLSearchParams({ key: keyInput.value, view: viewSelect.value })}`);
  setContent("answer", "Reading…");
  const answer = await fetchAnswer(keyInput.value, viewSelect.value).catch((error) => `The lookup failed: ${error.message}`);
  // A slow reply must not replace that of a later lookup.
  if (lookupNumber === lookupCount) setContent("answer", answer);
}

function lookUpLinkedKey() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (!fragment.has("key")) return;
  keyInput.value = fragment.get("key");
  viewSelect.value = fragment.get("view") ?? viewSelect.value;
  lookUpKey();
}

export function startLookup(views) {
  setContent("view", ...views.map((view) => createElement("option", {}, view)));
  window.onhashchange = lookUpLinkedKey;
  lookUpLinkedKey();
}

document.getElementById("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUpKey();
};
