# Parts compressed after an export are refused

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Import refuses an export directory whose parts were compressed or decompressed later; d25c06e read it. Remove the `_parts` marker, not the parts.

**Cause.** `verifyParts` compares names with the extension of the compression.

**Fix.** The complete set of parts is also accepted without compression, or with one other compression. The error no longer advises removing a part. The cost is up to four more passes over the names after a mismatch.

**Still open.** A decompressed copy beside its original, as after `gunzip -k`, is refused: by name it could be a part of another export.

**Test.** `TestPartsCompressedAfterTheExportAreRead` shows the fix. `TestDecompressedCopyOfAnExportPartIsRead` is expected to fail.
