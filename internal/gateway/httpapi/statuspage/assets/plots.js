import { createElement, createLegend, createSVGElement } from "./dom.js";
import { formatBytes, formatCompact, formatLatency, formatSeconds } from "./format.js";
import { SEARCH_METHODS } from "./rates.js";

export const HISTORY_SECONDS = 300;
// MAX_POLL_GAP_SECONDS exceeds the duration of a poll while nodes fail. No line connects samples that are further apart.
export const MAX_POLL_GAP_SECONDS = 5;

const ROLES = ["gateway", "log", "query", "flush", "meta"];
const AREA = { left: 46, right: 226, top: 8, bottom: 84 };
const MIN_SPAN_SECONDS = 30;

// Returns the highest value of any shard, or NaN if a shard's value is unknown.
const getMaximum = ({ collections }, field) =>
  Math.max(0, ...collections.map(({ summary }) => (summary.unknown_values.includes(field) ? NaN : summary[field])));

// series holds [color, label] pairs, and getValues returns one value for each.
const PLOTS = [
  {
    id: "inserts", title: "Inserted rows/s", formatValue: formatCompact, series: [["blue", "acknowledged"], ["orange", "refused"], ["red", "outcome unknown"]],
    getValues: (_, rates) => ["acknowledged_row_count", "refused_row_count", "unknown_row_count"].map((field) => rates.getRate({ method: "Insert", field })),
  },
  {
    id: "searches", title: "Searches/s", formatValue: formatCompact, series: [["blue", "answered"], ["orange", "refused"], ["red", "failed"]],
    getValues: (_, rates) => ["success_count", "refused", "failed"].map((field) => rates.getRate({ method: SEARCH_METHODS, field })),
  },
  {
    id: "latency", title: "Latency, p99", formatValue: formatLatency, series: [["blue", "insert"], ["green", "search"]],
    getValues: (_, rates) => [rates.getP99("insert_latency"), rates.getP99("search_latency")],
  },
  {
    id: "staleness", title: "Staleness", formatValue: formatSeconds, series: [["blue", "slowest replica"]],
    getValues: (status) => [getMaximum(status, "staleness_seconds")],
  },
  {
    id: "checkpoint", title: "Checkpoint age", formatValue: formatSeconds, series: [["blue", "oldest checkpoint"]],
    getValues: (status) => [getMaximum(status, "checkpoint_age_seconds")],
  },
  {
    id: "memory", title: "Memory, largest node", formatValue: formatBytes,
    series: ROLES.map((role, index) => [["blue", "orange", "green", "purple", "gray"][index], role]),
    getValues: ({ nodes }) => ROLES.map((role) => Math.max(...nodes.filter((node) => node.role === role && !node.error).map((node) => node.memory_bytes))),
  },
];

// time is in seconds. followsGap means that the page has no data for the time since the previous sample.
export const buildSample = (time, followsGap, status, rates) => ({ time, followsGap, values: PLOTS.map((plot) => plot.getValues(status, rates)) });

// Returns the smallest round number at or above value whose half is round too.
function getAxisMaximum(value) {
  if (!(value > 0)) return 1;
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 5, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

// Returns the [start, end] times without data, including the time since an overdue poll.
function listGaps(samples, now) {
  const gaps = samples.flatMap(({ time, followsGap }, index) => (followsGap && index > 0 ? [[samples[index - 1].time, time]] : []));
  return now - samples.at(-1).time > MAX_POLL_GAP_SECONDS ? [...gaps, [samples.at(-1).time, now]] : gaps;
}

function drawPlot({ title, series, formatValue }, plotIndex, samples, now) {
  const span = Math.max(now - samples[0].time, MIN_SPAN_SECONDS);
  const maximum = getAxisMaximum(Math.max(...samples.flatMap((sample) => sample.values[plotIndex]).filter(Number.isFinite)));
  const getX = (time) => (AREA.right - ((AREA.right - AREA.left) * (now - time)) / span).toFixed(1);
  const getY = (value) => AREA.bottom - ((AREA.bottom - AREA.top) * value) / maximum;

  const gaps = listGaps(samples, now).map(([start, end]) => `M${getX(start)},${AREA.top}H${getX(end)}V${AREA.bottom}H${getX(start)}z`);
  const axes = [0, maximum / 2, maximum].flatMap((value) => [
    createSVGElement("line", { x1: AREA.left, x2: AREA.right, y1: getY(value), y2: getY(value) }),
    createSVGElement("text", { x: AREA.left - 5, y: getY(value) + 3, "text-anchor": "end" }, formatValue(value)),
  ]);
  const lines = series.map(([color], seriesIndex) => {
    const getValue = (index) => samples[index]?.values[plotIndex][seriesIndex];
    // A line of zero errors would only cover the first series.
    const isHidden = seriesIndex > 0 && samples.every((_, index) => !getValue(index));
    const commands = samples.map(({ time, followsGap }, index) => {
      if (isHidden || !Number.isFinite(getValue(index))) return "";
      const point = `${getX(time)},${getY(getValue(index)).toFixed(1)}`;
      // "h0" makes a single sample visible as a dot.
      return !followsGap && Number.isFinite(getValue(index - 1)) ? `L${point}` : `M${point}h0`;
    });
    return createSVGElement("path", { class: `series ${color}`, d: commands.join("") });
  });
  return createSVGElement("svg", { viewBox: "0 0 230 100", role: "img", "aria-label": `Plot: ${title}` },
    createSVGElement("path", { class: "gap", d: gaps.join("") }),
    createSVGElement("text", { x: AREA.left, y: 97 }, `${Math.round(span)} s ago`),
    createSVGElement("text", { x: AREA.right, y: 97, "text-anchor": "end" }, "now"),
    axes, lines.toReversed());
}

export const createPlots = (samples, now) => PLOTS.map((plot, plotIndex) =>
  createElement("section", { class: "panel", id: `plot-${plot.id}` },
    createElement("h2", {}, plot.title), drawPlot(plot, plotIndex, samples, now), createLegend(plot.series)));
