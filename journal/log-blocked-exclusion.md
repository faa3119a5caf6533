# A restart waited for a peer that had failed long before

**Found by** an independent test of the log's restart fixes (model-run), as a regression of [the restart verification](log-restart-verification.md). A log node restarted 15 to 20 s after a peer's failure,
and its groups waited for that peer, although every disk was intact.

**Fixed: a group without a quorum.** Two of four nodes failed together. An exclusion needed the third voter of every shared group, so one group without a quorum blocked it for all.
The record now lists the groups that it does not cover, and shrinks as they are covered. This costs further metadata writes. `TestGroupWithoutQuorumBlocksNoRestartOfAnotherGroup` failed without the fix.

**Open: no meta nodes.** If a node reaches no quorum of meta nodes between the peer's failure and its own stop, it records no exclusion. Its groups then wait for the peer or for `veclog recover`. Nothing is lost.
`TestNodeRestartsBesideAPeerThatFailedWithoutMetaNodes` is expected to fail. The third voter's record is no substitute, because it says nothing about entries of the other two.
Storing the exclusion on the other voters, like a revocation, should work. We had no time to try it.
