import { createElement, createLegend, createSVGElement } from "./dom.js";
import { formatBytes, formatCompact, formatSeconds } from "./format.js";
import { ROLES } from "./samples.js";

const PLOTS = [
  { field: "ingest", title: "Ingest, rows/s", series: ["acknowledged, all gateways"], formatValue: formatCompact },
  { field: "refusals", title: "Refusals, rows/s", series: ["refused, all gateways"], formatValue: formatCompact },
  { field: "latency", title: "Latency, p99", series: ["insert", "search"], formatValue: formatSeconds },
  { field: "memory", title: "Memory, largest node", series: ROLES, formatValue: formatBytes },
];
const AREA = { left: 48, right: 296, top: 10, bottom: 116 };
const MIN_SPAN_SECONDS = 30;

// Returns the smallest round number at or above value whose half is round too.
function getAxisMaximum(value) {
  if (!(value > 0)) return 1;
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 5, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

function drawPlot({ field, title, series, formatValue }, samples) {
  const endTime = samples.at(-1).time;
  const span = Math.max(endTime - samples[0].time, MIN_SPAN_SECONDS);
  const maximum = getAxisMaximum(Math.max(...samples.flatMap((sample) => sample[field]).filter(Number.isFinite)));
  const getX = (time) => AREA.right - ((AREA.right - AREA.left) * (endTime - time)) / span;
  const getY = (value) => AREA.bottom - ((AREA.bottom - AREA.top) * value) / maximum;

  const svg = createSVGElement("svg", { viewBox: "0 0 300 134", role: "img", "aria-label": title },
    createSVGElement("text", { x: AREA.left, y: 130 }, `${Math.round(span)} s ago`),
    createSVGElement("text", { x: AREA.right, y: 130, "text-anchor": "end" }, "now"));
  for (const value of [0, maximum / 2, maximum]) {
    svg.append(
      createSVGElement("line", { x1: AREA.left, x2: AREA.right, y1: getY(value), y2: getY(value) }),
      createSVGElement("text", { x: AREA.left - 6, y: getY(value) + 3, "text-anchor": "end" }, formatValue(value)));
  }
  series.forEach((_, seriesIndex) => {
    const getValue = (index) => samples[index]?.[field][seriesIndex];
    // A missing value leaves a gap in the line.
    const commands = samples.map(({ time }, index) =>
      Number.isFinite(getValue(index)) ? `${Number.isFinite(getValue(index - 1)) ? "L" : "M"}${getX(time)},${getY(getValue(index))}` : "");
    svg.append(createSVGElement("path", { class: `series-${seriesIndex}`, d: commands.join("") }));
  });
  return svg;
}

export function renderPlots(container, samples) {
  container.replaceChildren(...PLOTS.map((plot) => {
    const latestValues = samples.at(-1)[plot.field].filter(Number.isFinite);
    return createElement("section", { class: "panel", id: `plot-${plot.field}` },
      createElement("h2", {}, plot.title),
      createElement("p", { class: "plot-value" }, latestValues.length ? plot.formatValue(Math.max(...latestValues)) : "–"),
      drawPlot(plot, samples),
      createLegend(plot.series.map((label, index) => [`series-${index}`, label])));
  }));
}
