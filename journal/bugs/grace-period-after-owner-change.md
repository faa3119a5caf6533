# A new flush owner shortened the grace period

**Found by** an independent test of storage (model-run).

**Symptom.** After a restart of the owner, segments were deleted 2.5 s after their replacement, with a grace period of 15 s.

**Cause.** The manifest held only the time of the oldest replacement, and a new owner applied that deadline to all garbage.

**Fix.** From feature version 4, a manifest also holds the time of the newest replacement. Until that is a grace period old, the owner deletes only what an old enough manifest copy shows as replaced. Without the field it assumes the start of its epoch.

**Failed attempt.** One partial deletion for each owner. With owners that lasted 50 s, segments outlived two grace periods. The owner now deletes again whenever another copy is old enough.

**Test.** `TestEverySegmentStaysOneToTwoGracePeriodsThroughChangesOfOwner`.

**Cost.** 7 bytes in a manifest, and some reads of manifest copies after a change of owner. Below feature version 4, each change can delay a deletion by a grace period.
