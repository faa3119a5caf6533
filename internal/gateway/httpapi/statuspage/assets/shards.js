import { createElement, createLegend } from "./dom.js";
import { formatCompact, formatCount, formatSeconds } from "./format.js";

// Returns NaN, which is formatted as "unknown", if no node supplied the field.
export const getShardValue = (shard, field) => (shard.unknown_values.includes(field) ? NaN : Number(shard[field]));

function createMap(shards, { title, thresholds, formatValue, getValue, isAvailable, unavailableLabel }) {
  const getLevel = (shard) => thresholds.filter((threshold) => getValue(shard) > threshold).length;
  const grid = createElement("div", { class: "shard-grid" },
    ...shards.map((shard) => createElement("div", { "data-shard": shard.shard, class: isAvailable(shard) && !Number.isNaN(getValue(shard)) ? `level-${getLevel(shard)}` : "unavailable" })));
  grid.style.gridTemplateColumns = `repeat(${Math.max(16, Math.ceil(Math.sqrt(shards.length)))}, 1fr)`;
  const legend = createLegend([
    ...thresholds.map((threshold, level) => [`level-${level}`, `≤ ${formatValue(threshold)}`]),
    [`level-${thresholds.length}`, "more"],
    ["unavailable", unavailableLabel],
  ]);
  return createElement("div", {}, createElement("h3", {}, `${title}, maximum ${formatValue(Math.max(...shards.map(getValue)))}`), grid, legend);
}

export function createShardMaps({ collection, shards }) {
  return [
    createMap(shards, {
      title: "Query lag in rows", thresholds: [0, 100, 1000, 10000], formatValue: formatCompact,
      getValue: (shard) => getShardValue(shard, "lag_row_count"),
      isAvailable: (shard) => shard.fresh_replica_count > 0, unavailableLabel: "no fresh replica, or unknown",
    }),
    createMap(shards, {
      title: "Checkpoint age", thresholds: [0.3, 0.6, 1.5, 6].map((factor) => factor * parseFloat(collection.seal_interval)), formatValue: formatSeconds,
      getValue: (shard) => getShardValue(shard, "checkpoint_age_seconds"),
      isAvailable: (shard) => shard.log_leader !== "", unavailableLabel: "unknown",
    }),
  ];
}

export const describeShard = (shard) =>
  `Shard ${shard.shard}: head ${formatCount(getShardValue(shard, "head"))} on ${shard.log_leader || "no leader"}; ` +
  `checkpoint ${formatCount(getShardValue(shard, "checkpoint"))} on ${shard.flush_node || "no node"}, age ${formatSeconds(getShardValue(shard, "checkpoint_age_seconds"))}; ` +
  `lag ${formatCount(getShardValue(shard, "lag_row_count"))} rows on ${shard.query_nodes.join(", ")} (${shard.fresh_replica_count} fresh).`;
