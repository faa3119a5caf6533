# Wall clock skew shifts erasure and the grace period

The fix and the open case below are [superseded](../erasure-clock.md) by a clock that all flush nodes share.

**Found by** a model-run review of the code, and reproduced with the owner's state machine on a simulated clock.

**No loss.** What is garbage depends only on a committed manifest and the snapshots, and time only delays its deletion.
`TestWallClockSkewDeletesNoCommittedSegment` alternates owners whose clocks differ by up to a year, and passed before any change.

**Symptom.** After an owner whose clock was a year ahead, a replaced row stayed in the store for that year.

**Cause.** A manifest holds the wall clock times of the oldest unpurged write and of the oldest replaced segment, and a new owner waited for them.

**Fix.** An owner replaces a time in its future with the present, and commits that. Skew now delays an erasure by at most one `--purge-delay`, or two grace periods.

**Test.** `TestReplacedRowIsErasedAfterAnOwnerWhoseWallClockWasAhead`.

**Cost.** Up to two more commits after such a change of owner.

**Still open.** A new owner whose clock is ahead of its predecessor's shortens the grace period of the inherited garbage by the difference. A query node that is loading
such a segment takes the newer manifest, and backups read snapshots. Without a common clock, the new owner cannot tell skew from time without an owner.
Waiting a whole grace period on its own clock would let frequent changes of owner [stop erasure](../erasure-of-replaced-rows.md#changes-of-owner), so the deadline has priority.
An owner whose clock is behind has the same effect on its successor. The [expiry clock](expiry-during-downtime.md) is common to all nodes, but its resolution after a restart equals the default grace period, and manifests would need a new format; that was not tried.
`TestNewOwnerWhoseWallClockIsAheadKeepsTheGracePeriod` is expected to fail.
