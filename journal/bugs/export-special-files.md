# An export replaced a symbolic link or a pipe

**Found by** an independent test of the connectors (model-run).

**Symptom.** The export succeeded, the link had become a regular file, and its target kept the old rows.

**Cause.** The finished file is renamed to the destination, whatever is there.

**Fix.** A link is resolved first, and anything but a regular file is refused, as is a [file descriptor](export-file-descriptor.md). Each rename and deletion is now also followed by a sync of its directory: by a reading of the code, a power loss could undo them after success. No test covers that sync.

**Test.** `TestExportReplacesOnlyARegularFile`. **Cost.** One sync for each file.
