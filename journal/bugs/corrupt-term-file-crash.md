# A corrupt term file ended a query node

**Found by** an independent model-run test.

**Symptom.** One corrupt sector in the positions of a sparse run ended the node with `index out of range`, in a filtered facet and in a filtered keyword search.

**Cause.** A read of corrupt bytes returned arbitrary values and marked the file, and the caller tested that mark at the end. Meanwhile a filter's positions, which no longer ascended,
had become the input of another column's reader. The fuzz tests covered one file at a time, so they could not see that.

**Fix.** A failed check now ends the read, through `pagefault.Raise`. Every reader of a mapped file already ran inside `pagefault.Catch`, and had to survive being ended at any load.
No value that has failed its check leaves `termfile`, so the merge's own tests for corruption are gone. The alternative was to test the mark between any two steps, which is the rule that had been forgotten.

**Cost.** None that we could measure: the same branch now calls a function that does not return.

**Limit.** A word of a packed array has a 16-bit check. It detects every flipped bit and every zeroed word, but one random word in 65,536 passes. A read that needs only that word of a
corrupt sector can then be wrong, until an audit verifies the file's CRC. The readers therefore still clamp their indexes.

**Tests.** `TestLookupReturnsNoCorruptPosition` fails without the fix. The tests of `termfile` now require a correct result or an aborted read, where they had accepted any result from a marked file.
`TestCorruptFileChangesNoResult` corrupts term files and cached segments under 13 kinds of whole reads. Two seeds of 1,500 rounds for each kind of file passed. Its 80 rounds did not reveal
this bug in the old code, because its columns have one run in each shard, and the crash needed a position below the start of a later run.
