# A new flush owner began the seal interval again

**Found by** an independent test of storage (model-run).

**Symptom.** With one kill of the owner, a deleted row left the store after 64 s instead of 34 s.

**Cause.** A log record has no time, so the seal timer started with the owner's epoch.

**Fix.** Every owner but the first reads the head of the log and seals through it at once, or when the shard itself is one interval old. The same case now takes 34 s.

**Rejected.** A schedule that follows the wall clock. A seal that is due while the shard has no owner would still be skipped.
The first version always sealed at once. That broke two fault tests, which keep rows in the log with a long interval, so the first fence now records its time.

**Test.** `TestOwnersThatLiveLessThanTheSealIntervalStillSeal`.

**Cost.** One etcd key for each shard. Two requests, and at most one more seal, for each shard that changes its owner.
