// The row of indicators that says whether inserts and searches work, and the table of recent errors.

import { createBadge, createElement, createParagraph, createTable, createText } from "./dom.js";
import { formatAggregate, formatLatency, formatQuantity, formatRate, formatSeconds } from "./format.js";
import { SEARCH_METHODS, getErrorKind, sumValues } from "./rates.js";
import { createSelectionLink } from "./selection.js";

// A replica that is staler answers no read.
export const MAX_STALENESS_SECONDS = 1;
// A checkpoint is overdue this long after its seal interval.
const CHECKPOINT_GRACE_SECONDS = 5;
const ERROR_SEVERITIES = { failed: "critical", refused: "warning", rejected: "idle", canceled: "idle" };
const MAX_LISTED_COLLECTION_COUNT = 3;

export const getMaxCheckpointAge = (collection) => parseFloat(collection.seal_interval) + CHECKPOINT_GRACE_SECONDS;
export const isCheckpointOverdue = ({ collection, summary }) => summary.checkpoint_age_seconds > getMaxCheckpointAge(collection);
export const isRecallLow = (index) => Object.values(index.recall_by_kind).some((measured) => measured.is_below_target);
export const describeRecallByKind = (index) =>
  Object.entries(index.recall_by_kind).toSorted(([a], [b]) => b.localeCompare(a)).map(([kind, measured]) => `${kind} ${measured.recall.toFixed(3)}`).join(", ");

const createIndicator = (id, title, [severity, label], value, ...lines) =>
  createElement("section", { class: "panel", id },
    createElement("div", { class: "heading" }, createElement("h2", {}, title), createBadge(severity, label)),
    createElement("p", { class: "value" }, value),
    lines.filter(Boolean).map((line) => createElement("p", { class: "muted" }, line)));

// Returns [severity, label]. failingShardCount applies even if there are no calls.
function judgeCalls(getRate, failingShardCount) {
  const [succeeded, refused, failed, rejected] = ["success_count", "refused", "failed", "rejected"].map(getRate);
  const failure = refused > failed ? "Refused" : "Failing";
  if (failingShardCount > 0 || refused + failed > succeeded) return ["critical", failure];
  if (refused + failed > 0) return ["warning", `Partly ${failure.toLowerCase()}`];
  if (rejected > succeeded) return ["warning", "Rejected"];
  if (Number.isNaN(succeeded)) return ["idle", "Measuring"];
  return succeeded > 0 ? ["healthy", "Working"] : ["idle", "Idle"];
}

function createCallIndicator(status, rates, { id, title, method, field, unit, latencyField, shardCountField }, ...lines) {
  const getRate = (name) => rates.getRate({ method, field: name });
  const failingShardCount = sumValues(status.collections, ({ summary }) => summary[shardCountField]);
  const gatewayCount = status.nodes.filter(({ role, state }) => role === "gateway" && state !== "drained").length;
  const p99 = rates.getP99(latencyField);
  const errorRates = Object.keys(ERROR_SEVERITIES).filter((kind) => getRate(kind) > 0).map((kind) => `${formatRate(getRate(kind))} calls/s ${kind}`);
  return createIndicator(id, title, judgeCalls(getRate, failingShardCount),
    [formatRate(getRate(field)), createText("unit", unit)],
    failingShardCount > 0 && createText("critical", `Not possible on ${formatQuantity(failingShardCount, "shard")}`),
    errorRates.length > 0 && createText("warning", errorRates.join(", ")),
    p99 > 0 && `p99 ≈ ${formatLatency(p99)}`,
    ...lines,
    rates.gatewayCount > 0 && rates.gatewayCount < gatewayCount && createText("warning", `From ${rates.gatewayCount} of ${gatewayCount} gateways`));
}

function createInsertIndicator(status, rates) {
  const otherWrites = [["Update", "updated"], ["Delete", "deleted"]]
    .map(([method, verb]) => [rates.getRate({ method, field: "acknowledged_row_count" }), verb])
    .filter(([rate]) => rate > 0)
    .map(([rate, verb]) => `${formatRate(rate)} rows/s ${verb}`);
  return createCallIndicator(status, rates, {
    id: "inserts", title: "Inserts", method: "Insert", field: "acknowledged_row_count", unit: " rows/s", latencyField: "insert_latency", shardCountField: "unwritable_shard_count",
  }, otherWrites.length > 0 && `Also ${otherWrites.join(", ")}`);
}

const createSearchIndicator = (status, rates) => createCallIndicator(status, rates, {
  id: "searches", title: "Searches", method: SEARCH_METHODS, field: "success_count", unit: " /s", latencyField: "search_latency", shardCountField: "unreadable_shard_count",
});

// Shows the collection with the highest value of field. One that exceeds its limit comes first, then one with an unknown value.
function createAgeIndicator(collections, { id, title, field, shardField, exceedsLimit, labels, describeLimit }) {
  const isUnknown = ({ summary }) => summary.unknown_values.includes(field);
  const worst = collections.toSorted((a, b) => exceedsLimit(b) - exceedsLimit(a) || isUnknown(b) - isUnknown(a) || b.summary[field] - a.summary[field])[0];
  if (!worst) return createIndicator(id, title, ["idle", "No data"], "–");
  const { collection, summary } = worst;
  const severity = summary.state === "critical" ? "critical" : "warning";
  const verdict = exceedsLimit(worst) ? [severity, labels.exceeded] : isUnknown(worst) ? [severity, "Unknown"] : ["healthy", labels.normal];
  return createIndicator(id, title, verdict, formatAggregate(summary, field, formatSeconds),
    summary[field] > 0 && ["Worst: ", createSelectionLink(`${collection.name}, shard ${summary[shardField]}`, collection.name, summary[shardField])],
    describeLimit(collection));
}

function createIndexIndicator(collections) {
  const indexed = collections.filter(({ index }) => index);
  if (indexed.length === 0) return createIndicator("indexes", "Indexes", ["idle", "None"], "–", "All searches are exact");
  const countState = (state) => indexed.filter(({ index }) => index.state === state).length;
  const getMargin = ({ index }) => index.measured_recall - index.target_recall - (isRecallLow(index) ? 1 : 0);
  const lowest = indexed.filter(({ index }) => index.measured_recall > 0).toSorted((a, b) => getMargin(a) - getMargin(b))[0];
  const [, ...verdict] = [
    [indexed.some(({ index }) => index.error), "warning", "Build fails"],
    [indexed.some(({ index }) => isRecallLow(index)), "warning", "Low recall"],
    [countState("unknown") > 0, "idle", "Unknown"],
    [countState("building") > 0, "idle", "Building"],
    [countState("ready") > 0, "healthy", "Ready"],
    [true, "idle", "Untrained"],
  ].find(([applies]) => applies);
  return createIndicator("indexes", "Indexes", verdict, lowest ? [lowest.index.measured_recall.toFixed(3), createText("unit", " recall")] : "–",
    lowest && [`Target ${lowest.index.target_recall}, `, createSelectionLink(lowest.collection.name, lowest.collection.name)],
    lowest && (describeRecallByKind(lowest.index) || "Measured on stored rows"),
    `${countState("ready")} of ${indexed.length} ready`);
}

export const createIndicators = (status, rates) => [
  createInsertIndicator(status, rates),
  createSearchIndicator(status, rates),
  createAgeIndicator(status.collections, {
    id: "freshness", title: "Freshness", field: "staleness_seconds", shardField: "stalest_shard", labels: { normal: "Fresh", exceeded: "Stale" },
    exceedsLimit: ({ summary }) => summary.staleness_seconds > MAX_STALENESS_SECONDS,
    describeLimit: () => `Normal up to ${formatSeconds(MAX_STALENESS_SECONDS)}`,
  }),
  createAgeIndicator(status.collections, {
    id: "checkpoints", title: "Checkpoint age", field: "checkpoint_age_seconds", shardField: "oldest_checkpoint_shard", labels: { normal: "Normal", exceeded: "Overdue" },
    exceedsLimit: isCheckpointOverdue,
    describeLimit: (collection) => `Normal up to ${formatSeconds(getMaxCheckpointAge(collection))}`,
  }),
  createIndexIndicator(status.collections),
];

// Returns one row for each method and code, however many gateways and collections have that error.
export function createErrorList({ nodes }, rates) {
  const errors = nodes
    .flatMap((node) => node.counters?.calls ?? [])
    .flatMap(({ method, collection, errors }) => errors.map((error) => ({ method, collection, kind: getErrorKind(error.code), ...error })))
    .filter(({ message }) => message);
  if (errors.length === 0) return [createParagraph(createText("muted", "No read or write has failed or been refused in the last minute."))];
  const getRank = ([{ kind }]) => Object.keys(ERROR_SEVERITIES).indexOf(kind);
  const groups = [...Map.groupBy(errors, ({ method, code }) => `${method} ${code}`)].sort(([a], [b]) => a.localeCompare(b)).map(([, group]) => group);
  const rows = groups.sort((a, b) => getRank(a) - getRank(b)).map((group) => {
    const { method, code, kind, age_seconds: age, message } = group.toSorted((a, b) => a.age_seconds - b.age_seconds)[0];
    const names = [...new Set(group.map(({ collection }) => collection).filter(Boolean))].sort();
    const collections = names.length > MAX_LISTED_COLLECTION_COUNT ? formatQuantity(names.length, "collection") : names.join(", ");
    return { cells: [
      createBadge(ERROR_SEVERITIES[kind], `${method} ${kind}`), collections, formatRate(rates.getRate({ method, code })), `${age} s ago`,
      createText("message", `${code}: ${message}`),
    ] };
  });
  return [createElement("h2", {}, "Errors ", createText("muted", "in the last minute")), createTable(["Call", "Collection", "Calls/s", "Latest", "Reason"], rows)];
}
