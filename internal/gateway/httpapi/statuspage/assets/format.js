const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

const handleUnknown = (format) => (value) => (Number.isNaN(value) ? "unknown" : format(value));

export const formatCompact = handleUnknown((value) => compactFormat.format(value));
export const formatCount = handleUnknown((value) => Math.round(value).toLocaleString("en"));
export const formatSeconds = handleUnknown((seconds) => (seconds < 1 ? `${formatCompact(seconds * 1000)} ms` : `${formatCompact(seconds)} s`));
export const formatBytes = (bytes) => (bytes < 999.5e6 ? `${formatCompact(bytes / 1e6)} MB` : `${formatCompact(bytes / 1e9)} GB`);
