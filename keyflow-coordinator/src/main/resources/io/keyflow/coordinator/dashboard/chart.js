// A chart of one field of the history's samples. It has a line only where a sample has a value.
import { allowUnknown, createElement, createSvgElement, formatTime, updateChildren } from "./format.js";

const WIDTH = 1000;
const HEIGHT = 100;
/** Keeps a short incident or gap visible in a long period. */
const MIN_BAND_WIDTH = 4;
/** The period after the latest sample is no gap until the next sample is this late. */
const MAX_SAMPLE_DELAY_MILLIS = 15_000;

/** Returns the runs of consecutive samples that have a value. */
function splitIntoRuns(samples, getValue) {
  const runs = [];
  for (const sample of samples.filter((candidate) => getValue(candidate) != null)) {
    if (sample.start_time_ms <= runs.at(-1)?.at(-1).end_time_ms) runs.at(-1).push(sample);
    else runs.push([sample]);
  }
  return runs;
}

/** Returns the start and end of each part of `range` that no run covers. */
function findGaps(runs, range) {
  const starts = [range.startMillis, ...runs.map((run) => run.at(-1).end_time_ms)];
  const ends = [...runs.map((run) => run[0].start_time_ms), range.endMillis];
  const getMinMillis = (index) => (index === runs.length ? MAX_SAMPLE_DELAY_MILLIS : 0);
  return starts.map((start, index) => [start, ends[index]]).filter(([start, end], index) => end - start > getMinMillis(index));
}

/**
 * Appends a chart to the page. Its scale reaches at least `minScale`, so that noise near 0 stays flat.
 * `onSelect` gets the position of a click, from 0 at the range's start to 1 at its end.
 */
export function createChart({ title, getValue, format, minScale }, onSelect) {
  const currentValue = createElement("span", { className: "current" });
  const valueAxis = createElement("div", { className: "axis" });
  const timeAxis = createElement("div", { className: "axis" });
  const svg = createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img" });
  const paths = Object.fromEntries(
    ["incident", "gap", "line", "cursor"].map((name) => [name, svg.appendChild(createSvgElement("path", { class: name }))]),
  );
  svg.onclick = (event) => onSelect(event.offsetX / svg.clientWidth);
  const heading = createElement("h3", {}, title, currentValue);
  document.getElementById("charts").append(createElement("div", { className: "chart" }, heading, valueAxis, svg, timeAxis));

  function renderCurrentValue(value) {
    updateChildren(currentValue, allowUnknown(format)(value), value == null ? "" : createElement("span", { className: "muted" }, " now"));
  }

  /** `samples` and `incidents` overlap `range`. */
  function renderSamples({ samples, incidents, range, selectedMillis }) {
    const runs = splitIntoRuns(samples, getValue);
    const maxValue = Math.max(0, ...runs.flat().map(getValue));
    const scale = Math.max(minScale, maxValue);
    const getPosition = (millis) => (millis - range.startMillis) / (range.endMillis - range.startMillis);
    const getX = (millis) => Math.round(WIDTH * Math.min(1, Math.max(0, getPosition(millis))));
    const getY = (sample) => Math.round(HEIGHT * (1 - getValue(sample) / scale));
    const formatStep = (sample) => `V${getY(sample)}H${getX(sample.end_time_ms)}`;
    const formatLine = (run) => `M${getX(run[0].start_time_ms)},${getY(run[0])}${run.map(formatStep).join("")}`;
    const formatBand = ([start, end]) => `M${getX(start)},0h${Math.max(MIN_BAND_WIDTH, getX(end) - getX(start))}V${HEIGHT}H${getX(start)}Z`;
    const shapes = {
      incident: incidents.map((incident) => formatBand([incident.start_time_ms, incident.end_time_ms ?? range.endMillis])),
      gap: findGaps(runs, range).map(formatBand),
      line: runs.map(formatLine),
      cursor: selectedMillis >= range.startMillis ? [`M${getX(selectedMillis)},0V${HEIGHT}`] : [],
    };
    Object.entries(shapes).forEach(([name, parts]) => paths[name].setAttribute("d", parts.join("")));
    const peakText = runs.length > 0 ? `Peak ${format(maxValue)}` : "No data";
    const createLabel = (text) => createElement("span", {}, text);
    svg.ariaLabel = `${title}: ${peakText}`;
    updateChildren(valueAxis, createLabel(scale > maxValue ? `${peakText}, scale ${format(scale)}` : peakText));
    updateChildren(timeAxis, createLabel(formatTime(range.startMillis)), createLabel(formatTime(range.endMillis)));
  }

  return { renderCurrentValue, renderSamples };
}
