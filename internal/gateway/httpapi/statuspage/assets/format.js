// NaN stands for a value that no node could supply.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

const handleUnknown = (format) => (value) => (Number.isNaN(value) ? "unknown" : format(value));

export const formatCompact = handleUnknown((value) => compactFormat.format(value));
export const formatCount = handleUnknown((value) => Math.round(value).toLocaleString("en"));
export const formatRate = (rate) => (Number.isNaN(rate) ? "–" : rate < 10 ? formatCompact(Math.round(rate * 10) / 10) : formatCount(rate));
export const formatSeconds = handleUnknown((seconds) => `${seconds < 10 ? Number(seconds.toFixed(2)) : formatCount(seconds)} s`);
export const formatLatency = (seconds) => (seconds < 1 ? `${formatCompact(seconds * 1000)} ms` : formatSeconds(seconds));
export const formatBytes = handleUnknown((bytes) => (bytes < 999.5e6 ? `${formatCompact(bytes / 1e6)} MB` : `${formatCompact(bytes / 1e9)} GB`));
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const STATE_LABELS = { healthy: "Healthy", warning: "Degraded", critical: "Failing" };

// message is a shard's status or a collection's summary.
export const getKnownValue = (message, field) => (message.unknown_values.includes(field) ? NaN : Number(message[field]));

// Formats a sum or a maximum over shards, which is a lower bound if the value of a shard is unknown.
export function formatAggregate(summary, field, format) {
  const value = Number(summary[field]);
  if (!summary.unknown_values.includes(field)) return format(value);
  return value > 0 ? `≥ ${format(value)}` : "unknown";
}
