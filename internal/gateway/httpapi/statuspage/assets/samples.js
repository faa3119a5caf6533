// Turns two consecutive status responses into one point of the plots.

export const ROLES = ["gateway", "log", "query", "flush", "meta"];

export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + Number(getValue(item)), 0);

// Interpolates within a bucket, as Prometheus does. Returns NaN for an empty histogram.
function estimateQuantile(buckets, quantile) {
  const rank = quantile * buckets.at(-1)?.count;
  if (!(rank > 0)) return NaN;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const lower = buckets[index - 1] ?? { bound: 0, count: 0 };
  return lower.bound + ((buckets[index].bound - lower.bound) * (rank - lower.count)) / (buckets[index].count - lower.count);
}

// previous and current are {time, status}, with time in seconds. Only gateways that answered both times count.
export function buildSample(previous, current) {
  const previousCounters = new Map(previous?.status.nodes.map((node) => [node.name, node.counters]));
  const gateways = current.status.nodes.filter((node) => node.counters && previousCounters.get(node.name));
  // A restart resets a gateway's counters.
  const sumIncreases = (getCounter) =>
    sumValues(gateways, (node) => Math.max(0, getCounter(node.counters) - getCounter(previousCounters.get(node.name))));
  const getRate = (field) => (gateways.length ? sumIncreases((counters) => counters[field]) / (current.time - previous.time) : NaN);
  const getP99 = (field) => {
    const buckets = (gateways[0]?.counters[field] ?? []).map((bucket, index) => ({
      bound: bucket.upper_bound_seconds,
      count: sumIncreases((counters) => counters[field][index].cumulative_count),
    }));
    return estimateQuantile(buckets, 0.99);
  };
  const getLargestMemory = (role) => Math.max(...current.status.nodes.filter((node) => node.role === role && !node.error).map((node) => node.memory_bytes));
  return {
    time: current.time,
    ingest: [getRate("acknowledged_row_count")],
    refusals: [getRate("refused_row_count")],
    latency: [getP99("insert_latency"), getP99("search_latency")],
    memory: ROLES.map(getLargestMemory),
  };
}
