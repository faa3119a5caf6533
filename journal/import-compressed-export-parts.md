# Parts that were compressed or decompressed after an export were refused

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Import refused an export directory whose parts were compressed later, or that had a decompressed copy beside its original, as after `gunzip -k`. d25c06e read both.

**Cause.** `verifyParts` compared names with the extension of the compression.

**Failed attempt.** Accepting the complete set of parts with one other compression still refused the copy, which by its name could be a late part of another export.

**Fix.** Names are compared without their compression. [Late parts are aborted](export-takeover-fencing.md) instead.

**Tests.** `TestPartsCompressedAfterTheExportAreRead` and `TestDecompressedCopyOfAnExportPartIsRead`.

**Cost.** An import of the whole directory reads both the copy and its original. Where a bucket refuses aborts, a late part that differs from a listed one only in its compression is read too.
