# Parts compressed after an export are refused

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Import refuses an export directory whose parts were compressed or decompressed later; d25c06e read it. Remove the `_parts` marker, not the parts.

**Cause.** `verifyParts` compares names with the extension of the compression.

**Status: open.** No fix was built. The comparison would have to ignore that extension.

**Test.** `TestPartsCompressedAfterTheExportAreRead` is expected to fail.
