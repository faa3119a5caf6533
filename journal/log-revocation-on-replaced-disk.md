# A replaced disk forgot the revocation of an exclusion

**Found by** the log simulation, at one of about 40,000 schedules, once its outages of the metadata lasted longer.

**Symptom.** A node without meta nodes revoked [its exclusion](log-restart-verification.md) of a peer on the third voter, whose disk was then lost and rebuilt. The two committed a write, both crashed, and the peer returned without its last frame.
It found the exclusion in the metadata and no revocation, did not wait, and the position was assigned again.

**Cause.** The node remembered by name who had confirmed the revocation.

**Fix.** It repeats the revocation after each return of a node, and checks for new peers every 50 ms instead of every 500 ms.

**Limit.** Nothing orders that call before the new replica's promotion, which takes at least 100 ms. A loss would need the call to be late, and a second disk to fail before it arrives. No schedule has shown that.
Binding an exclusion to the replicas that covered it would close the gap, but needs an entry for every group in the record.

**Test.** `TestRevocationIsRepeatedOnAReplacedDisk` failed without the fix.
