# An export replaced the file behind a descriptor

**Found by** an independent test of the import and export fixes (model-run).

**Symptom.** `veclog export photos /dev/fd/1 --format jsonl >> all.jsonl` succeeded, and the earlier rows of `all.jsonl` were gone.

**Cause.** The [fix for symbolic links](export-special-files.md) also followed the link of a descriptor, and renamed its output over that file. It also refused a link without a target.

**Fix.** Links are followed one at a time. An entry of `/dev/fd` or of a process's `fd` directory is refused, and a missing target is created.

**Test.** `TestExportDoesNotReplaceTheFileOfADescriptor` and `TestExportCreatesTheTargetOfADanglingLink`.

**Cost.** None known.
