// The maps of the selected collection's shards, and the replicas of the selected shard.

import { createBadge, createElement, createLegend, createParagraph, createSVGElement, createTable, createText } from "./dom.js";
import { STATE_LABELS, formatCount, formatQuantity, formatSeconds, getKnownValue } from "./format.js";
import { MAX_STALENESS_SECONDS, getMaxCheckpointAge } from "./indicators.js";

const MIN_COLUMN_COUNT = 16;
const CELL_SIZE = 0.9;
const REPLICA_SEVERITIES = { down: "critical", overdue: "critical", slow: "warning", stale: "warning", behind: "warning", loading: "warning", unknown: "idle" };

const getColumnCount = (shardCount) => Math.max(MIN_COLUMN_COUNT, 2 ** Math.ceil(Math.log2(shardCount) / 2 + 0.5));

// levels holds [color, label, highest value] in ascending order. A negative value is unknown.
// One path for each level keeps a map of thousands of shards cheap to redraw.
function createMap(id, title, values, levels, selectedShard) {
  const columnCount = getColumnCount(values.length);
  const drawCell = (shard) => `M${shard % columnCount},${Math.floor(shard / columnCount)}h${CELL_SIZE}v${CELL_SIZE}h-${CELL_SIZE}z`;
  const allLevels = [["gray", "unknown", -1], ...levels];
  const shardsByLevel = Map.groupBy(values.keys(), (shard) => allLevels.find(([, , highest]) => values[shard] <= highest));
  const usedLevels = allLevels.filter((level) => shardsByLevel.has(level));
  return createElement("div", { id },
    createElement("h3", {}, title),
    createSVGElement("svg", { viewBox: `0 0 ${columnCount} ${Math.ceil(values.length / columnCount)}`, role: "img", "aria-label": `${title} of each shard` },
      usedLevels.map((level) => createSVGElement("path", { class: `cells ${level[0]}`, d: shardsByLevel.get(level).map(drawCell).join("") })),
      createSVGElement("path", { class: "selected", d: selectedShard < values.length ? drawCell(selectedShard) : "" })),
    createLegend(usedLevels.map((level) => [level[0], `${level[1]}: ${formatCount(shardsByLevel.get(level).length)}`])));
}

// Returns the shard under a click, or undefined.
export function findClickedShard({ target, clientX, clientY }) {
  if (!target.matches(".cells")) return undefined;
  const map = target.ownerSVGElement;
  const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(map.getScreenCTM().inverse());
  return Math.max(Math.floor(y), 0) * map.viewBox.baseVal.width + Math.max(Math.floor(x), 0);
}

function buildAgeLevels(limit) {
  const createLevel = (color, highest) => [color, `≤ ${formatSeconds(highest)}`, highest];
  return [createLevel("pale", limit / 2), createLevel("blue", limit), createLevel("orange", 10 * limit), ["red", `> ${formatSeconds(10 * limit)}`, Infinity]];
}

export const createShardMaps = ({ collection, shard_map: map }, selectedShard) => [
  createMap("map-state", "State", map.states, Object.values(STATE_LABELS).map((label, state) => [["pale", "orange", "red"][state], label, state]), selectedShard),
  createMap("map-staleness", "Staleness", map.staleness_seconds, buildAgeLevels(MAX_STALENESS_SECONDS), selectedShard),
  createMap("map-checkpoint", "Checkpoint age", map.checkpoint_age_seconds, buildAgeLevels(getMaxCheckpointAge(collection)), selectedShard),
];

function describeReplica({ applied, staleness_seconds: staleness, error }, head) {
  const parts = [
    applied !== undefined && `applied ${formatCount(Number(applied))}`,
    head > applied && `${formatQuantity(head - applied, "write")} behind`,
    staleness !== undefined && `staleness ${formatSeconds(staleness)}`,
    error,
  ];
  return createText("message", parts.filter(Boolean).join(", "));
}

export function createShardDetail({ collection, selected_shard: detail }, selectedShard) {
  const { shard_count: shardCount, dimension, vector_type: vectorType, metric } = collection;
  if (selectedShard === undefined) {
    return [createParagraph(createText("muted", `${dimension} × ${vectorType}, ${metric}. Enter a shard's number, or select it on a map, to see its replicas.`))];
  }
  if (!detail) return [createParagraph(`There is no shard ${selectedShard}: the shards of ${collection.name} are 0 to ${shardCount - 1}.`)];
  const getValue = (field) => getKnownValue(detail.status, field);
  return [
    createElement("div", { class: "heading" }, createElement("h2", {}, `Shard ${detail.status.shard} of ${collection.name}`), createBadge(detail.state, STATE_LABELS[detail.state])),
    createElement("ul", {}, detail.consequences.map((text) => createElement("li", {}, text))),
    createParagraph(`Rows ${formatCount(getValue("live_row_count"))} · head ${formatCount(getValue("head"))} · `,
      `checkpoint ${formatCount(getValue("checkpoint"))} · checkpoint age ${formatSeconds(getValue("checkpoint_age_seconds"))}`),
    createTable(["Node", "State", "Role", "Detail"], detail.replicas.map((replica) => ({
      cells: [replica.node, createBadge(REPLICA_SEVERITIES[replica.state] ?? "healthy", replica.state), replica.role, describeReplica(replica, getValue("head"))],
    }))),
  ];
}
