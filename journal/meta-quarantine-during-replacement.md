# Open: a corrupt meta node can end the quorum during a replacement

**Found by** the test suite. `TestJoiningMetaNodeDoesNotKeepTheDatabaseOfACorruptLeader` failed once: the corrupt node quarantined its data while a second node was joining with an empty disk. The third had no quorum for the remaining 2 minutes.

**Cause.** From the logs and a reading, not confirmed: `handleCorruption` counts voters, not live ones, so it stops the member if the emptied node's former member has not been removed yet.

**Attempts.** None. The test is unchanged, and no test forces that order yet.
