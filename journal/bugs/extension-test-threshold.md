# A lost extension that was not replaced, and a test at the drift threshold

**Found by** runs of the project's tests (model-run). `TestUnpublishedExtensionIsNotCollectedAndIsReplacedIfLost` timed out in 6 of 7 repeats,
and did so both before the first extension and before its replacement. Load was the first guess, and wrong.

**Causes.** An extension needs an estimated 4,096 outliers beyond 3% of the checked rows. Logging the estimate beside the exact number showed:

- The test's topic had an excess of 4,215, and four estimates ranged from 4,167 to 4,573. Whether it got an extension was chance. That was the test's mistake.
- After a loss, the leader checked all stored rows at once. The 3% of the 20,000 usual rows lowered the excess by 516, to below the threshold.
  In a large collection, they would hide a much larger topic.
- That check, like the first one of a new leader, judged all stored rows by 256 of them.

**Fix.** If an extension is lost before it is loaded, the leader restores the range of rows and the excess for which it trained it. The first check of stored rows samples 4,096.
The test's topic has 12,000 rows instead of 8,000, as in the other tests of extensions.

**Tests.** `TestOutliersOfALostExtensionAreFoundAmongManyUsualRows`, `TestFirstDriftCheckHasASmallSamplingError`.

**Cost.** A leader encodes up to 3,840 more rows for each new codebook or loaded shard.

**Limit.** After a restart, or the loss of an extension that has served, the 3% still apply to all stored rows. A smaller topic then stays in the base's lists, where its searches cost more.
