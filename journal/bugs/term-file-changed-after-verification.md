# A merge stored bytes that had changed after their verification

**Found by** one failure of `TestLookupsEqualPlainEvaluation` on an overloaded machine. A filter missed a live row of [the term index](../term-index.md), without an error. The product was wrong, and the test right.

**Cause.** A cursor verified a dictionary block in the mapping, and then decoded it from the mapping, one term at a time. The test corrupts files while merges run. If the block changed in between,
the merge wrote wrong terms or rows under valid checksums, and replaced the corrupt input, so no later read could notice. A zeroed row number could also end the process with an index out of range.
A real node needs a truncated file, or a page that is evicted and read back changed, during the merge.

| Same kind | Fix | Test |
|---|---|---|
| Dictionary blocks | A read copies the bytes, and then verifies and decodes only the copy | `TestCorruptionOfACursorsBlockGivesNoWrongResultUnnoticed` |
| Partitions of posting lists | The same | `TestVerifiedPartitionIsNotReadFromTheFileAgain` |
| The footer, which was decoded before it was copied and verified | The same | None: `Open` has no point at which a test could change it |
| A build verified 2,048 rows, and could wait for a core before it read them | It verifies them again afterwards | `TestBuildDiscardsRowsThatChangeAfterTheirVerification` |

The review also found that a zeroed word passed its check at about one index in 65,536, first at 1.7 MB into a file. The check's highest bit is now always set (`TestZeroedWordIsCorruptAtEveryIndex`).
Other damage to a word now passes once in 32,768 times, and a single changed bit still never does.

**Reproduction.** The load average was 90 to 150. The variants were temporary: a merge slept for 300 µs after one term in 16, and more steps corrupted a file. A run is one seed.

| Variant | Before | After the copies |
|---|---|---|
| Unchanged | 1 miss; the runs were not counted | No failure in 1,188 runs |
| Sleeps, seed 5 | 1 miss in 73 runs | Not run |
| Sleeps, twice the corruptions, 48 seeds | 1 miss and 2 panics in about 550 runs | No failure in 672 |
| Sleeps, a corruption after every third step, 48 seeds | 3 misses and 1 panic in about 100 runs | No failure in 1,008 |

No failing run was traced to its block. The evidence is the panics' stack in the merge, the rates above, and the deterministic tests. A reading of the generations, the trims and the state file found no race.

**Cost.** In three alternating runs of `BenchmarkPhotos` with 600,000 rows, no lookup or listing was slower by more than the noise of about 30%. A build of a category took 259 to 410 ns a row instead of 240 to 309, and the others were unchanged.

**Limit.** Rows are still verified in their mapping, not in a copy. A build would miss a page that changes and changes back between its two verifications. A [review of the other readers](rows-changed-during-a-wait.md) found three more.
