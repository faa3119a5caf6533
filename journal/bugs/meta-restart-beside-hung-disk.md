# A meta node that restarted beside a hung disk waited until that recovered

**Found by** an independent test of this round's fixes (model-run). It froze the volume of one meta node, and restarted another 8 s later. There was no quorum until the thaw, in 6 of 6 rounds. d25c06e recovered in 1-8 s.

**Cause.** The hung node was not yet recorded as absent, so the start awaited its report. That report waited for the lock of the hung write.

**Fix.** Once a write has hung for 15 s, the node answers from its last durable state, and reports the end of its log instead of its stale leader.

**Test.** `TestPeerWithAHungDiskReportsToAStartingMember` failed before the fix.

**Cost.** The start waits for the rest of those 15 s. It still waits for a disk that blocks reads too, or that holds the longest log, because that may have the only copy of a change.
