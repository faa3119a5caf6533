# Cached filters retained hundreds of times their size

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** Five filters with a name of 2 MB held 2.5 GB on each gateway and query node. A name of 1.5 MB also reached the index's record in etcd.

**Cause.** Direct filters had no limit on names, and a loop held one copy of its column name for each of 256 constants. Reading the code showed a second case: Go's one-pass regular expressions copy a character class for each repetition, so `^\pL{900}$` retained 7.6 MB.

**Fix.** A path above 24 names or 16 KiB is invalid, since no row has it. That limit alone left 4.2 MB for a filter of 16 KB, so a filter now holds one copy of each column name. Patterns are compiled without the one-pass form; the effect on their speed was not measured.

**Test.** `TestPathThatNoRowCanHaveIsRefused`, `TestSmallFilterRetainsLittleMemory`.
