// Turns the response of the explain call into an answer to "why can't I find this key?".

import { createBadge, createElement, createParagraph, createTable, createText } from "./dom.js";
import { formatCount, formatQuantity, getKnownValue } from "./format.js";
import { createSelectionLink } from "./selection.js";

// Returns [severity, label, ...sentences].
function judgeKey({ shard, replicas }) {
  const answering = replicas.filter(({ error }) => !error);
  const latest = answering.toSorted((a, b) => b.applied - a.applied)[0];
  if (!latest) return ["critical", "Unknown", "No query replica of its shard answers, so reads of this key fail."];
  const position = Number(latest.row_position);
  if (!answering.some((replica) => replica.is_fresh)) {
    const unappliedCount = getKnownValue(shard, "head") - latest.applied;
    return ["critical", "Not readable", "No query replica of its shard is fresh, so reads of this key fail.",
      position > 0 ? `The replicas last had it at position ${formatCount(position)}.` : "The replicas have no row for it so far.",
      unappliedCount > 0 ? `The log has ${formatQuantity(unappliedCount, "write")} that they have not applied.` : ""];
  }
  if (latest.delete_position > 0) return ["warning", "Deleted", `It was deleted at position ${formatCount(Number(latest.delete_position))}.`];
  if (position === 0) {
    return ["warning", "Not found", "It was never written to this collection, or compaction has since dropped its delete.", "Keys must match exactly, including case and spaces. A refused insert writes nothing."];
  }
  const isSealed = getKnownValue(shard, "checkpoint") >= position;
  return ["healthy", "Found", `It is at position ${formatCount(position)}, and ${isSealed ? "in the object store" : "in the log, waiting to be sealed"}.`,
    "If a search misses it, check the search's filter, and repeat it with exact set to bypass an index."];
}

function describeCopy({ error, row_position: position, copy, segment }) {
  if (error) return error;
  return Number(position) > 0 ? `position ${formatCount(Number(position))}, ${copy} ${segment}` : "no live row";
}

function createReplicaRow(replica) {
  const [severity, state] = replica.error ? ["critical", "no answer"] : replica.is_fresh ? ["healthy", "fresh"] : ["warning", "stale"];
  return { cells: [replica.node, createBadge(severity, state), replica.error ? "" : formatCount(Number(replica.applied)), createText("message", describeCopy(replica))] };
}

const createHeading = (key, severity, label) =>
  createElement("div", { class: "heading" }, createBadge(severity, label), createElement("code", {}, JSON.stringify(key)));

export function createLookupResult({ collection, key }, response) {
  const [severity, label, ...sentences] = judgeKey(response);
  const { shard } = response;
  return [
    createHeading(key, severity, label),
    createParagraph(sentences.join(" ")),
    createParagraph(createSelectionLink(`Shard ${shard.shard} of ${collection}`, collection, shard.shard),
      ` · head ${formatCount(getKnownValue(shard, "head"))} · checkpoint ${formatCount(getKnownValue(shard, "checkpoint"))}`,
      createText("muted", ` · as of ${new Date().toLocaleTimeString()}`)),
    createTable(["Replica", "State", "Applied", "Row"], response.replicas.map(createReplicaRow)),
  ];
}

export const createLookupError = ({ key }, error) => [createHeading(key, "critical", "Lookup failed"), createParagraph(error.message)];
