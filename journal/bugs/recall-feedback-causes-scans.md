# Recall feedback could turn searches into exact scans at any size

**Found by** a model-run review of the code. It was not seen on a cluster.

**Cause.** Four samples without a neighbor at any level raised the effort to level 6, which is a scan. A target of 0.99 became a scan from level 4. The level survives restarts, and nothing considered the size of the collection.

**Fix.** If the codebook was trained for over 64 Mi components (rows times dimension), feedback raises a target to at most 0.999, the highest that the index serves. A remaining miss shows as `is_below_target`. The meter's own repeated searches have the same limit.

A limit at every size was rejected. Beside [a dense cluster](recall-outliers-and-dense-cluster.md) on 16 mirror sets, only a scan reaches a target of 0.99, and a small collection can afford one. The size is a judgment, not a measurement: a million rows of 64 dimensions.

**Cost.** A large collection with such a miss stays below its target, where it used to meet it by scans.

**Test.** `TestEffortNeverMakesTheSearchesOfALargeCollectionExact`.
