# An outdated key file made compaction drop live rows

**Found by** an independent test of storage (model-run), on d25c06e.

**Symptom.** A flush node's disk lost one block's write, so a new key file held the content of a freed one of the same size. Compaction dropped all 50 rows of that seal for good.

**Cause.** The cache accepted any key file whose own checksums agreed. A merge does not read an input without selected rows, so nothing else noticed.

**Fix.** `OpenKeyFile` also requires the checksum of the manifest's entry, as the query nodes' cache does. It has no cost.

**Test.** `TestKeyFileWithTheContentOfAnotherLosesNoRow`.
