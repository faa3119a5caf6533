# A zstd file of zero bytes imported as no rows

**Found by** an independent test of the connectors (model-run).

**Symptom.** An empty `.jsonl.zst`, as a failed download leaves, was accepted. An empty `.jsonl.gz` was refused.

**Cause.** The zstd library accepts input without a frame.

**Fix.** An empty compressed file is refused as truncated. An export without rows has a frame.

**Tests.** `TestEmptyCompressedFileIsTruncated` and `TestEmptyCompressedExportImports`. **Cost.** None.
