# Meta nodes elected a leader without a committed entry

**Found by** an independent test of the core (model-run). X and C committed a change and crashed. X returned with a disk from just before it, within the 200 ms that no sync counter covers. It then formed a quorum with the lagging A, although C had reported its longer log. A new index vanished in 2 of 2 runs, with three and with five meta nodes.

**Cause.** Members with shorter logs started in name order while they were a minority. That count omitted a peer that was silent, or recorded as absent, and already ran etcd.

**Fix.** The order is gone. A member that starts behind a peer exchanges Raft messages only with the peers that have the longest log, until a leader has confirmed a quorum. It keeps asking its peers, so that a late one is admitted and a holder with an unusable disk no longer counts.
The limit is not stored, because every start hears from a witness of each entry again.

| Option | Result |
|---|---|
| Count silent voters as behind | On paper: after a power loss beside a dead peer, one uncommitted entry would block the start |
| Refuse single votes by the candidate's last entry | etcd has no hook for Raft messages |
| A fixed list of holders | On paper: two members would wait forever for a holder that then found its database corrupt |

**Tests.** Both cases of `TestMetaNodeElectsNoLeaderWithAPeerThatWasSilentAtItsStart` failed before the fix. `TestElectionLimitAdmitsExactlyTheLatestLogs` replaces the property test of the order.

**Cost.** If the only holder fails between its report and the election, the others wait for it. Of three, they also do if it fails earlier.

**Later fix.** etcd's `embed` package started Raft before the limit and the exclusions applied, and a slow write of the state file widened that window. With a delay there, two members formed a quorum first (`TestMemberVotesForNoPeerBeforeItsExclusionsApply`).
The node now builds the etcd server itself, and pauses the peers before it starts it.
