// Formatting and element creation. Text is only ever inserted as text nodes.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

export const formatCount = (count) => compactFormat.format(Math.round(count));
export const formatTime = (epochMillis) => new Date(epochMillis).toLocaleTimeString();

export function formatMillis(millis) {
  if (millis == null) return "–";
  return millis < 1000 ? `${Math.round(millis)} ms` : `${(millis / 1000).toFixed(2)} s`;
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

export const setContent = (id, ...children) => document.getElementById(id).replaceChildren(...children);
