// Derives rates from the counters of the gateways. Each is divided by its own gateway's clock, so a slow poll does not distort it.

export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + Number(getValue(item)), 0);

// A batch counts as one search.
export const SEARCH_METHODS = ["Search", "BatchSearch"];

const COUNTER_FIELDS = ["success_count", "acknowledged_row_count", "refused_row_count", "unknown_row_count"];

// The kind of an error by its gRPC code. "rejected" errors are caused by the request itself.
export const getErrorKind = (code) =>
  ({ ResourceExhausted: "refused", Unavailable: "failed", DeadlineExceeded: "failed", Internal: "failed", Canceled: "canceled" })[code] ?? "rejected";

// Returns the counters of one gateway as a Map from a unique name to {method, collection, field, code, count}.
// The field of an error counter is its kind.
function flattenCounters({ calls }) {
  const counters = calls.flatMap(({ method, collection, errors, ...counts }) => [
    ...COUNTER_FIELDS.map((field) => ({ method, collection, field, count: Number(counts[field]) })),
    ...errors.map(({ code, count }) => ({ method, collection, field: getErrorKind(code), code, count: Number(count) })),
  ]);
  return new Map(counters.map((counter) => [[counter.method, counter.collection, counter.code ?? counter.field].join(), counter]));
}

// Interpolates within a bucket, as Prometheus does. Returns NaN for an empty histogram.
function estimateQuantile(buckets, quantile) {
  const rank = quantile * buckets.at(-1)?.count;
  if (!(rank > 0)) return NaN;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const lower = buckets[index - 1] ?? { bound: 0, count: 0 };
  return lower.bound + ((buckets[index].bound - lower.bound) * (rank - lower.count)) / (buckets[index].count - lower.count);
}

// Returns the oldest counters of node in earlierStatuses that belong to its current process.
function findBaseline(earlierStatuses, node) {
  let baseline;
  for (const status of earlierStatuses.toReversed()) {
    const counters = status.nodes.find(({ name }) => name === node.name)?.counters;
    if (counters?.uptime_seconds >= (baseline ?? node.counters).uptime_seconds) break;
    baseline = counters ?? baseline;
  }
  return baseline;
}

// Rates covers the time from the first to the last of statuses. It omits a gateway that has not answered twice.
export class Rates {
  #intervals;
  #rates;

  constructor(statuses) {
    this.#intervals = statuses.at(-1).nodes
      .filter((node) => node.counters)
      .map((node) => ({ first: findBaseline(statuses.slice(0, -1), node), last: node.counters }))
      .filter(({ first }) => first);
    this.gatewayCount = this.#intervals.length;
    this.#rates = this.#intervals.flatMap(({ first, last }) => {
      const baseline = flattenCounters(first);
      return [...flattenCounters(last)].map(([name, counter]) => {
        const increase = counter.count - (baseline.get(name)?.count ?? 0);
        // A counter restarts at zero when its collection is created again.
        return { ...counter, rate: (increase < 0 ? counter.count : increase) / (last.uptime_seconds - first.uptime_seconds) };
      });
    }).filter(({ rate }) => rate > 0);
  }

  // Sums the rates per second that have all properties of filter, in which an array lists alternatives. Returns NaN if no gateway is covered.
  getRate(filter) {
    const matching = this.#rates.filter((rate) => Object.entries(filter).every(([name, value]) => [value].flat().includes(rate[name])));
    return this.gatewayCount > 0 ? sumValues(matching, ({ rate }) => rate) : NaN;
  }

  // field is "insert_latency" or "search_latency".
  getP99(field) {
    return estimateQuantile((this.#intervals[0]?.last[field] ?? []).map((bucket, index) => ({
      bound: bucket.upper_bound_seconds,
      count: sumValues(this.#intervals, ({ first, last }) => last[field][index].cumulative_count - first[field][index].cumulative_count),
    })), 0.99);
  }
}
