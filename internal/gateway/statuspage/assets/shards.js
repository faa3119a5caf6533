import { createElement, createLegend } from "./dom.js";
import { formatCompact, formatCount, formatSeconds } from "./format.js";

const MAX_OBSERVATION_COUNT = 120;

// Maps "collection ID/shard" to the heads past the checkpoint that the page has seen, oldest first.
let observationsByShard = new Map();

// Sets each shard's checkpointAge: the time since the page first saw a write that is still unsealed.
// It is a lower bound, because positions carry no timestamps.
export function addCheckpointAges(collections, time) {
  const updated = new Map();
  for (const { collection, shards } of collections) {
    for (const shard of shards) {
      const key = `${collection.id}/${shard.shard}`;
      const [head, checkpoint] = [Number(shard.head), Number(shard.checkpoint)];
      const observations = (observationsByShard.get(key) ?? []).filter((observation) => observation.head > checkpoint);
      if (head > (observations.at(-1)?.head ?? checkpoint) && observations.length < MAX_OBSERVATION_COUNT) observations.push({ head, time });
      shard.checkpointAge = time - (observations[0]?.time ?? time);
      updated.set(key, observations);
    }
  }
  observationsByShard = updated;
}

function createMap(shards, { title, thresholds, formatValue, getValue, isAvailable, unavailableLabel }) {
  const getLevel = (shard) => thresholds.filter((threshold) => getValue(shard) > threshold).length;
  const grid = createElement("div", { class: "shard-grid" },
    ...shards.map((shard) => createElement("div", { "data-shard": shard.shard, class: isAvailable(shard) ? `level-${getLevel(shard)}` : "unavailable" })));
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
      getValue: (shard) => Number(shard.lag_row_count),
      isAvailable: (shard) => shard.fresh_replica_count > 0, unavailableLabel: "no fresh replica",
    }),
    createMap(shards, {
      title: "Checkpoint age", thresholds: [0.3, 0.6, 1.5, 6].map((factor) => factor * parseFloat(collection.seal_interval)), formatValue: formatSeconds,
      getValue: (shard) => shard.checkpointAge,
      isAvailable: (shard) => shard.log_leader !== "", unavailableLabel: "no log leader",
    }),
  ];
}

export const describeShard = (shard) =>
  `Shard ${shard.shard}: head ${formatCount(shard.head)} on ${shard.log_leader || "no leader"}; ` +
  `checkpoint ${formatCount(shard.checkpoint)} on ${shard.flush_node || "no node"}, at least ${formatSeconds(shard.checkpointAge)} behind; ` +
  `lag ${formatCount(shard.lag_row_count)} rows on ${shard.query_nodes.join(", ")} (${shard.fresh_replica_count} fresh).`;
