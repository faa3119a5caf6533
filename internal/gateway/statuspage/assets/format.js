const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCompact = (value) => compactFormat.format(value);
export const formatCount = (value) => Math.round(value).toLocaleString("en");
export const formatSeconds = (seconds) => (seconds < 1 ? `${formatCompact(seconds * 1000)} ms` : `${formatCompact(seconds)} s`);
export const formatBytes = (bytes) => (bytes < 999.5e6 ? `${formatCompact(bytes / 1e6)} MB` : `${formatCompact(bytes / 1e9)} GB`);
