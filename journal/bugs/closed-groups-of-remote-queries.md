# Among large shoots, a few searches lost most neighbors in rescoring

**Found by** the work on [outliers](../index-outliers.md), which left 0.5% of poor searches at 768 dimensions unexplained. On 60,000 such rows, 13 of 6,000 searches found under half of their neighbors.

**Causes.** A program printed the match and the group of each missed row. All 13 were in scanned lists.

1. **In 9, the group was found but not opened.** Its first member had a distance of 0.454, for example, the others were assumed to exceed 0.434, and one had 0.424.
   A query between tight shoots is far from its centroid, so it counts as remote. A remote query got only 0.45 of a group's slack, because a text among images lies mostly in directions in which the rows do not vary. These queries vary as the rows do.
2. **In 4, the estimate of a code was too high** by more than the margin of 1.8 standard errors. The target allows that for about 1% of the neighbors. Identical rows have one code, so a search loses them together.

**Fix.** The share of the slack grows with the query's cosine with the group, from 0.45 at a cosine of 0.3 to all of it at 0.67. The second cause stays: it is the margin that the target chooses.

| In process | Before | The full slack for all | **By the cosine** |
|---|---|---|---|
| Large shoots: recall, poor searches, rescored rows | 0.990, 13, 251 | 0.994, 4, 252 | 0.993, 4, 251 |
| Generated queries of another modality over shoots, at a cosine of 0.24 | 0.988, 1, 216 | Not run | 0.989, 1, 210 |
| At a cosine of 0.41 | 0.988, 3, 145 | Not run | 0.991, 1, 152 |

The full slack was not chosen, because it would also open more groups for texts among images. Real embeddings were not measured.

**Test.** `TestQueriesBetweenTightShootsOpenTheirGroups`. Before the fix, 30 to 35 of its 3,000 searches missed their nearest row, and after it 6 to 11.
