# Strong reads stop if all log disks hang, one after another

**Found by** an independent test of the log's fixes (model-run), in one of three freezes of all three disks. It had also created and purged a collection. This is no bug, and d25c06e does the same.

**Cause.** The create and the purge are unrelated. If one disk hangs first, its followers commit without it, and its node hands over its groups, as it must for a single hung disk.
The election needs a durable vote, which the other two can no longer store. Without any election, leaders confirm their heads from memory, and reads continue.

| First disk hangs earlier by | Strong reads in 6 s | d25c06e |
|---|---|---|
| 0 | 57 | 57 |
| 50, 100 or 200 ms | 0 | 0 |

Each is one run. Reads resumed with the disks, and no row was missing. They need a log quorum, and three hung disks are none. A node cannot know that its peers' disks are about to hang, so we changed nothing.
