// The job's graph: its operators in layers, from the sources to the sinks, each with its load.
import { createElement, createSvgElement, formatRate, formatRatio, updateChildren } from "./format.js";

/** A container that is narrower than this for each layer shows the layers from top to bottom. */
const MIN_LAYER_WIDTH = 210;
/** The greatest ratio of a task is shown only if it exceeds the mean by this much. */
const MIN_RATIO_EXCESS = 0.2;
const ARROW_SIZE = 5;

/**
 * Returns layers of `{ operator, inputs }`, whose inputs are nodes of the preceding layer. `operators` are in topological order.
 * An edge has a node without an operator in each layer that it crosses, so that it passes between the operators there.
 */
function arrangeLayers(operators) {
  const layers = [];
  const nodesById = new Map();
  function addNode(layerIndex, inputs, operator) {
    const node = { layerIndex, inputs, operator };
    (layers[layerIndex] ??= []).push(node);
    return node;
  }
  const extendEdge = (node, layerIndex) => (node.layerIndex < layerIndex ? extendEdge(addNode(node.layerIndex + 1, [node]), layerIndex) : node);
  for (const operator of operators) {
    const inputs = operator.inputs.flatMap((id) => nodesById.get(id) ?? []);
    const layerIndex = Math.max(0, ...inputs.map((input) => input.layerIndex + 1));
    nodesById.set(operator.id, addNode(layerIndex, inputs.map((input) => extendEdge(input, layerIndex - 1)), operator));
  }
  const getMeanInputIndex = (node) => node.inputs.reduce((sum, input) => sum + layers[input.layerIndex].indexOf(input), 0) / node.inputs.length;
  layers.slice(1).forEach((layer) => layer.sort((a, b) => getMeanInputIndex(a) - getMeanInputIndex(b)));
  return layers;
}

function createRatio(className, title, ratio) {
  const fill = createElement("div", {});
  fill.style.width = formatRatio(ratio);
  const labels = [title, formatRatio(ratio)].map((text) => createElement("span", {}, text));
  return createElement("div", { className: `ratio ${className}` }, ...labels, createElement("div", { className: "bar" }, fill));
}

function describeLoad({ kind, load }) {
  if (!load) return [createElement("div", { className: "muted" }, "Load unknown")];
  const [inputRate, outputRate] = [load.records_in_per_second, load.records_out_per_second].map((rate) => `${formatRate(rate)}/s`);
  // A sink receives output only when a checkpoint has saved it, which an overload delays.
  const ratesByKind = { SOURCE: `${outputRate} out`, SINK: `${inputRate} saved, ${outputRate} published` };
  const rates = ratesByKind[kind] ?? `${inputRate} in, ${outputRate} out`;
  const rows = [createElement("div", {}, rates), createRatio("busy", "Busy", load.busy_ratio)];
  if (load.max_busy_ratio - load.busy_ratio >= MIN_RATIO_EXCESS) {
    rows.push(createRatio("busy", `Busiest task${load.busiest_worker ? `, ${load.busiest_worker}` : ""}`, load.max_busy_ratio));
  }
  if (kind !== "SINK") rows.push(createRatio("backpressure", "Backpressure", load.backpressure_ratio));
  if (load.max_backpressure_ratio - load.backpressure_ratio >= MIN_RATIO_EXCESS) {
    rows.push(createRatio("backpressure", "Most blocked task", load.max_backpressure_ratio));
  }
  return rows;
}

function createNodeElement(operator, bottleneckId) {
  if (!operator) return createElement("div", { className: "waypoint" });
  const isBottleneck = operator.id === bottleneckId;
  const kind = createElement("span", { className: "muted" }, operator.kind.toLowerCase());
  return createElement(
    "div",
    { className: `operator${isBottleneck ? " bottleneck" : ""}`, title: operator.inputs.length > 0 ? `Reads ${operator.inputs.join(", ")}` : "" },
    createElement("div", { className: "title" }, createElement("b", {}, operator.name), kind),
    isBottleneck ? createElement("div", { className: "critical" }, "Bottleneck") : "",
    ...describeLoad(operator),
  );
}

/** Returns the SVG path from the element of `input` to that of `node`. */
function formatEdge(input, node, isVertical) {
  // `start` and `end` are coordinates along the direction of the flow, and `center` is across it.
  function measureNode({ element: { offsetLeft: x, offsetTop: y, offsetWidth: width, offsetHeight: height } }) {
    return isVertical ? { start: y, end: y + height, center: x + width / 2 } : { start: x, end: x + width, center: y + height / 2 };
  }
  const formatPoint = (along, across) => (isVertical ? `${across},${along}` : `${along},${across}`);
  const [from, to] = [input, node].map(measureNode);
  const curveEnd = to.start - 2 * ARROW_SIZE;
  const middle = (from.end + curveEnd) / 2;
  const tip = formatPoint(to.start, to.center);
  const controlPoints = [formatPoint(middle, from.center), formatPoint(middle, to.center), formatPoint(curveEnd, to.center)];
  const curve = `M${formatPoint(from.end, from.center)}C${controlPoints.join(" ")}L${tip}`;
  if (!node.operator) return `${curve}L${formatPoint(to.end, to.center)}`;
  return curve + [-ARROW_SIZE, ARROW_SIZE].map((offset) => `M${formatPoint(to.start - ARROW_SIZE, to.center + offset)}L${tip}`).join("");
}

/** Adds a graph to the element `id`, and returns the function that shows the status's `operators` and a bottleneck in it. */
export function createGraph(id) {
  const container = document.getElementById(id);
  const edges = createSvgElement("svg", { class: "edges", "aria-hidden": true });
  const body = container.appendChild(createElement("div", { className: "layers" }, edges));
  let layers = [];

  function drawEdges() {
    const isVertical = body.classList.toggle("vertical", container.clientWidth < layers.length * MIN_LAYER_WIDTH);
    const paths = layers.flat().flatMap((node) => node.inputs.map((input) => formatEdge(input, node, isVertical)));
    updateChildren(edges, ...paths.map((path) => createSvgElement("path", { d: path })));
  }

  window.addEventListener("resize", drawEdges);
  return (operators, bottleneckId) => {
    layers = arrangeLayers(operators);
    while (body.children.length > layers.length + 1) body.lastChild.remove();
    layers.forEach((layer, layerIndex) => {
      const element = body.children[layerIndex + 1] ?? body.appendChild(createElement("div", { className: "layer" }));
      updateChildren(element, ...layer.map((node) => createNodeElement(node.operator, bottleneckId)));
      layer.forEach((node, index) => (node.element = element.children[index]));
    });
    drawEdges();
  };
}
