# A corrupt meta node ended the quorum during a replacement

**Found by** the test suite. `TestJoiningMetaNodeDoesNotKeepTheDatabaseOfACorruptLeader` failed once: the corrupt node stopped while a second node had an empty disk. The third had no quorum for good.

**Cause.** `handleCorruption` counted the voters of the member list, which still had the emptied node's former member.

**Fix.** A corrupt member keeps voting with its log until a quorum of the other voters answers a linearizable read. It refuses such reads before it asks, so two corrupt members cannot count each other.

**Test.** `TestCorruptMetaNodeVotesUntilItsPeersHaveAQuorumWithoutIt` forces that order, and failed before the fix.

**Cost.** Beside a dead peer, a corrupt node stays unready instead of ending the quorum. If it is restarted before the other has rejoined, it refuses its database as before: two of three disks are then lost, which is outside the fault model.
