# Parts that were compressed or decompressed after an export were refused

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** Import refused an export directory whose parts were compressed later, or that had a decompressed copy beside its original, as after `gunzip -k`. d25c06e read both.

**Cause.** `verifyParts` compared names with the extension of the compression.

**Failed attempt.** Accepting the complete set of parts with one other compression still refused the copy, which by its name could be a late part of another export.

Ignoring compressions altogether then let another export's part bring back a deleted row, as an independent test (model-run) showed.

**Fix.** Names are compared without their compression. If the inputs select a part twice, both files must have the same decompressed content.

**Tests.** `TestPartsCompressedAfterTheExportAreRead`, `TestPartInTwoCompressionsMustHaveOneContent` and `TestDecompressedCopyOfAnExportPartIsRead`.

**Cost.** An import of the whole directory reads both the copy and its original twice.
