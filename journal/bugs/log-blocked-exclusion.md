# A restart waited for a peer that had failed long before

**Found by** an independent test of the log's restart fixes (model-run), as a regression of [the restart verification](log-restart-verification.md). A log node restarted 15 to 20 s after a peer's failure,
and its groups waited for that peer, although every disk was intact.

**Fixed: a group without a quorum.** Two of four nodes failed together. An exclusion needed the third voter of every shared group, so one group without a quorum blocked it for all.
The record now lists the groups that it does not cover, and shrinks as they are covered. This costs further metadata writes. `TestGroupWithoutQuorumBlocksNoRestartOfAnotherGroup` failed without the fix.

**Fixed: no meta nodes.** A node that reached no quorum of meta nodes between the peer's failure and its own stop recorded no exclusion. The third voter's own record is no substitute, because it says nothing about entries of the other two.
The node now stores the exclusion's version on the other log nodes, as it does a revocation, together with its sync counter. Its next start needs their reports anyway. Any later record in the metadata replaces that copy.
`TestNodeRestartsBesideAPeerThatFailedWithoutMetaNodes` failed without the fix. Three more scripts in its file failed when we removed the check for a revocation, the check for a later record, or the delay. 30,000 random schedules stored 4,930 such exclusions and passed.

**Cost.** An excluded peer returns only after a write to the metadata or to the other voters. So if the meta nodes are down, a node is paused or cut off for over 3 s, and a second node fails before [its readmission](log-readmission-metadata-timeout.md), the group waits for the second node or the meta nodes.
It did not before. No design avoids both waits: a third voter that was down cannot know whether the other two have committed since. We chose the wait that ends with the outage of the meta nodes, and delay the exclusion so that short pauses do not cause it.

**Waits that remain**, all documented with their remedy:

- Only the excluding node uses the copies. The excluded one would also need the other's counter for its disk, to detect a forgotten vote, and the witness cannot take a second-hand counter without rejecting intact disks.
- The copy has no list of uncovered groups, because the witness rewrites it with every WAL frame. It is therefore made only once all groups are covered.
- A second crash within about a second of the restart finds a later record without the exclusion.
