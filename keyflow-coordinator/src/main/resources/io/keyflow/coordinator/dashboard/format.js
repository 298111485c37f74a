// Formatting and element creation. Text is only ever inserted as text nodes.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

export const formatCount = (count) => compactFormat.format(Math.round(count));
export const formatRate = (rate) => (rate < 10 ? String(Number(rate.toFixed(1))) : formatCount(rate));
export const formatRatio = (ratio) => `${Math.round(ratio * 100)}%`;
export const formatQuantity = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

/** Returns a form of `format` that also accepts null, for a figure that is unknown. */
export const allowUnknown = (format) => (value) => (value == null ? "unknown" : format(value));

export function formatTime(epochMillis) {
  const time = new Date(epochMillis);
  return time.toDateString() === new Date().toDateString() ? time.toLocaleTimeString() : time.toLocaleString();
}

export function formatMillis(millis) {
  if (millis == null) return "–";
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 60_000) return `${(millis / 1000).toFixed(2)} s`;
  const minutes = Math.floor(millis / 60_000);
  return minutes < 60 ? `${minutes} min ${Math.floor(millis / 1000) % 60} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function formatBytes(bytes) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${Number((bytes / 1000 ** exponent).toPrecision(3))} ${BYTE_UNITS[exponent]}`;
}

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export function createSvgElement(tagName, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

/** Returns one entry of a description list. */
export const createFact = (title, className, ...children) =>
  createElement("div", {}, createElement("dt", {}, title), createElement("dd", { className }, ...children));

/** Keeps the nodes that are unchanged, so that a refresh takes neither the focus, the selection nor a click from them. */
export function updateChildren(parent, ...children) {
  const nodes = [...createElement("div", {}, ...children).childNodes];
  const oldNodes = [...parent.childNodes];
  nodes.forEach((node, index) => {
    if (index >= oldNodes.length) parent.append(node);
    else if (!node.isEqualNode(oldNodes[index])) oldNodes[index].replaceWith(node);
  });
  oldNodes.slice(nodes.length).forEach((node) => node.remove());
}

export const setContent = (id, ...children) => updateChildren(document.getElementById(id), ...children);
export const setOutdated = (id, isOutdated) => document.getElementById(id).classList.toggle("outdated", isOutdated);
