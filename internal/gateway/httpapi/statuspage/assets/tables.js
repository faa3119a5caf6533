// The overviews of all collections and all nodes.

import { createBadge, createParagraph, createTable, createText } from "./dom.js";
import { STATE_LABELS, formatAggregate, formatBytes, formatCount, formatRate, formatSeconds } from "./format.js";
import { MAX_STALENESS_SECONDS, describeRecallByKind, isCheckpointOverdue, isRecallLow } from "./indicators.js";
import { SEARCH_METHODS, sumValues } from "./rates.js";
import { createSelectionLink } from "./selection.js";

const STATE_ORDER = Object.keys(STATE_LABELS);

const createWarningIf = (condition, text) => createText(condition ? "warning" : "", text);

const getErrorRate = (rates, collection) => sumValues(["failed", "refused"], (field) => rates.getRate({ collection, field }));

// The state of a collection is that of its worst shard, but at least "warning" while its calls fail or its index is impaired.
function getCollectionState({ collection, summary, index }, rates) {
  const isImpaired = getErrorRate(rates, collection.name) > 0 || (index && (index.error || isRecallLow(index)));
  return summary.state === "healthy" && isImpaired ? "warning" : summary.state;
}

// Rates and ages do not affect the order, so that rows rarely move between polls.
export function sortWorstFirst(collections, rates) {
  const getRank = (collection) => STATE_ORDER.indexOf(getCollectionState(collection, rates));
  return collections.toSorted((a, b) => getRank(b) - getRank(a) || b.summary.unhealthy_shard_count - a.summary.unhealthy_shard_count);
}

function describeIndex(index) {
  if (!index) return "none";
  if (index.state === "untrained" && index.training_row_count > 0) return `untrained until ${formatCount(Number(index.training_row_count))} rows`;
  const state = index.error ? "build fails" : index.state === "building" ? `building, ${Math.floor(100 * index.progress)}%` : index.state;
  const recall = index.measured_recall > 0 ? `, recall ${index.measured_recall.toFixed(3)} (target ${index.target_recall})` : "";
  return createWarningIf(index.error || isRecallLow(index), [state + recall, describeRecallByKind(index)].filter(Boolean).join(": "));
}

export function createCollectionTable(collections, rates, selectedName) {
  if (collections.length === 0) return createParagraph("No collections");
  const headings = ["Collection", "State", "Shards", "Worst", "Rows", "Inserts/s", "Searches/s", "Errors/s", "Staleness", "Checkpoint age", "Index"];
  return createTable(headings, sortWorstFirst(collections, rates).map((entry) => {
    const { collection: { name, shard_count: shardCount }, summary, aliases } = entry;
    const state = getCollectionState(entry, rates);
    const errorRate = getErrorRate(rates, name);
    return { key: name, className: name === selectedName ? "selected" : "", cells: [
      [createSelectionLink(name, name), createText("muted", aliases.length > 0 ? ` (alias ${aliases.join(", ")})` : "")],
      createBadge(state, STATE_LABELS[state]),
      summary.unhealthy_shard_count > 0 ? createText("warning", `${formatCount(summary.unhealthy_shard_count)} of ${formatCount(shardCount)} affected`) : formatCount(shardCount),
      createSelectionLink(`shard ${summary.worst_shard}`, name, summary.worst_shard),
      formatAggregate(summary, "live_row_count", formatCount),
      formatRate(rates.getRate({ collection: name, method: "Insert", field: "acknowledged_row_count" })),
      formatRate(rates.getRate({ collection: name, method: SEARCH_METHODS, field: "success_count" })),
      createWarningIf(errorRate > 0, formatRate(errorRate)),
      createWarningIf(summary.staleness_seconds > MAX_STALENESS_SECONDS, formatAggregate(summary, "staleness_seconds", formatSeconds)),
      createWarningIf(isCheckpointOverdue(entry), formatAggregate(summary, "checkpoint_age_seconds", formatSeconds)),
      describeIndex(entry.index),
    ] };
  }));
}

// A node that answers but is the cause of a problem is "impaired". Nodes with a problem come first.
export function createNodeTable({ nodes, problem_details: problems }) {
  const findProblem = (node) => problems.find(({ cause }) => cause.startsWith(`node ${node.name} `));
  const sorted = nodes.toSorted((a, b) => Boolean(findProblem(b)) - Boolean(findProblem(a)));
  return createTable(["Node", "State", "Role", "Zone", "Address", "Memory", "Version", "Feature version", "Search kernel"], sorted.map((node) => {
    const state = node.state === "up" && findProblem(node) ? "impaired" : node.state;
    const memory = node.error ? "" : `${formatBytes(Number(node.memory_bytes))} (${Math.round((100 * node.memory_bytes) / node.memory_limit_bytes)}%)`;
    const badge = createBadge({ up: "healthy", impaired: "warning", slow: "warning", down: "critical" }[state] ?? "idle", state);
    return { className: node.state, cells: [node.name, badge, node.role, node.zone, node.address, memory, node.version || "unknown", node.feature_version, node.search_kernel] };
  }));
}
