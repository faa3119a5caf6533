# A restarted log replica voted without its last write

## How it showed

An independent test of suspected faults (model-run) let log nodes A and B acknowledge a write while C was down. B restarted with one
inverted bit in its last WAL frame, or from a copy made just before the write, while A was down or had a hung fsync. B and C elected a leader,
and the next write got the same position. One of the two acknowledged rows was lost for good, and status ended healthy.
A later independent test (model-run) lost the row with every witness up: all nodes were killed at once, and A paused after it had answered the disk check.

## Cause

Two timeouts stood in for an answer. The disk check gave up on an absent peer after 3 s, and a former leader gave up on a silent voter after 2 s.
The counters could not have settled it either: a leader's followers may never receive the counter that covers its own copy, and a peer that crashes
forgets the counters that it had not stored. [caveats.md](../caveats.md#what-cannot-be-removed) showed that some histories cannot be told apart, and chose service. This reverses that choice.

## Fix

After a crash, a replica compares logs instead of counters ([design](../../docs/design.md#restarts-after-a-crash)). It ignores every message, and confirms no
leader's term, until the voters that could have formed a majority with it have reported the ends of their logs. Ignoring only votes is not enough: a deposed leader that
was paused could commit with its acknowledgements. Status names the awaited node, and `veclog recover` no longer counts a waiting replica towards a quorum.

The harder part was to keep the wait narrow. All options but the last were rejected on paper.

| Evidence that an absent peer holds nothing more | Assessment |
|---|---|
| Its lease ended long ago | A node that is cut off from the meta nodes still commits |
| A mark on the node's own disk | Helps only that node. A node that crashed first, and returns after the second has failed, would still wait |
| The peer's last counter for this node, in the metadata | Misses a leader's own copy, and a second restart has raised the counter past it |
| **An exclusion in the metadata, written once the other voters have stored the writer's log** | One record serves both nodes. Its price is that the two may not talk until it is removed |

Removing it needs the meta nodes, on which elections must not depend. Without them, a node revokes the record on the other voters, whose reports a restarted replica needs anyway.

## Tests

`TestLogGroupWaitsForTheOnlyHolderOfAWrite` and `TestRecoverEndsTheWaitForALostLogNode` failed before the fix, because the later write was acknowledged. Three more tests of that file require service
after restarts beside a failed peer, after a clean stop of all nodes, and after a return without meta nodes.

The log simulation used to avoid such schedules or end them early. It now runs them, with the real verification, lost last frames, hung and paused witnesses, and outages of the metadata.

Our first version had two faults of its own, which 100,000 schedules had missed. Schedule 148,480 found the first, and reading its trace the second. A node without replicas
counted a revocation as done although it had notified nobody. A restart copied a revoked exclusion into a record with a higher version, which made it valid again. A revocation now needs a witness, and each
entry keeps the version that added it (`TestNodeWithoutReplicasRevokesItsExclusionOnAnotherNode`, `TestRevokedExclusionStaysRevokedAcrossRestarts`).

`TestTwoLogNodesServeAfterACleanStopOfAll` then failed once under load. Two nodes were stopped about 0.1 s after their start, before a probe of the meta nodes had succeeded, and skipped the record of their stop. A stop now always attempts it.

An independent test then found that [two followers still committed together](log-excluded-followers.md), and that [an exclusion could be blocked](log-blocked-exclusion.md).

## Cost

- Without meta nodes, a log node takes up to 3 s longer to stop.
- If two log nodes of a group fail before the first is excluded, and only one returns, the group waits for the other or for `veclog recover`, even if no disk lost anything. So does
  a cluster after a power loss from which one of the three does not return. One scripted simulation test relied on the old behavior, and now waits for the exclusion.
- An excluded peer returns only after a write to the metadata or to the other voters. If both are down, it waits for one of them.
- After a crash, a replica acknowledges nothing until it has replayed its log. Each failure of a peer costs two metadata writes for counters and one for the record, and one call to each other voter per collection.
- During an upgrade no exclusion can be written, so [more restarts wait](log-upgrade-absent-witness.md).
