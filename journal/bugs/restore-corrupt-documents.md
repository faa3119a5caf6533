# A corrupt identity or one corrupt copy of the aliases stopped their restore

**Found by** an independent test's reading of the code (model-run), and reproduced on a store in memory.

**Symptom.** A corrupt `cluster.json` refused an intact store. One corrupt document of the aliases omitted them all, although its copy was intact.

**Cause.** Each read error was final.

**Fix.** The identity only tells whether a store may lack completeness records, so without it restore requires them. The intact aliases are used, unless they are in `aliases/` and older than the corrupt copy.

**Tests.** `TestCorruptIdentityDoesNotPreventARestore` and `TestOneIntactCopyOfTheAliasesSuffices`.
