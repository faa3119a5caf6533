# Text searches time out on a nearly full disk

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** If every replica of a shard has under 2% of its disk free and writes continue, text searches time out, although the index is `ready`. Free some space.

**Cause,** by reading. `createSegment` keeps unwritten term files only within a share of the memory, and `checkTextCoverage` refuses above 8,192 uncovered rows. `inspectTextIndex` reads no errors once the index has been ready.

**Test.** `TestTextSearchIsAnsweredOnAFullDisk`, expected to fail.
