// Reads one key from its owner. The URL fragment holds the key and the view, so a lookup can be linked.
import { fetchJson, sendRequest } from "./api.js";
import { createElement, setContent } from "./format.js";

const keyInput = document.getElementById("key");
const viewSelect = document.getElementById("view");

/** Indents JSON without passing its numbers through floating point. */
function indentJson(text) {
  const keepNumberText = (_, value, context) => (typeof value === "number" && context ? JSON.rawJSON(context.source) : value);
  return JSON.rawJSON ? JSON.stringify(JSON.parse(text, keepNumberText), null, 2) : text;
}

async function lookUpKey() {
  history.replaceState(null, "", `#${new URLSearchParams({ key: keyInput.value, view: viewSelect.value })}`);
  try {
    const key = encodeURIComponent(keyInput.value);
    const owner = await fetchJson(`/v1/locations/${key}`);
    const response = await sendRequest(`//${owner.http_address}/v1/state/${encodeURIComponent(viewSelect.value)}/${key}`);
    if (response.type === "opaqueredirect") throw new Error("the key has just moved. Read it again.");
    setContent("answer", `Key group ${owner.key_group} on ${owner.worker}\n${indentJson(await response.text())}`);
  } catch (error) {
    setContent("answer", `The lookup failed: ${error.message}`);
  }
}

export async function startLookup(views) {
  setContent("view", ...views.map((view) => createElement("option", {}, view)));
  document.getElementById("lookup").onsubmit = (event) => {
    event.preventDefault();
    lookUpKey();
  };
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (fragment.has("key")) {
    keyInput.value = fragment.get("key");
    viewSelect.value = fragment.get("view") ?? views[0];
    await lookUpKey();
  }
}
