# A drop without a quorum could not be restored once its name was reused

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** `restore --from STORE --collection NAME` returned the empty successor, and nothing selected the dropped collection's flushed rows.

**Cause.** Only the latest collection of a name was a candidate, and a drop gets its snapshot only with a log quorum.

**Fix.** `--snapshot drop-ID` falls back to the collection's stored segments. A restore names each earlier collection that it skips.

**Tests.** `TestUnsealedDropIsSelectableBesideItsSuccessor`.

**Cost.** None.
