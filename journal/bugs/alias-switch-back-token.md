# A lagging gateway ignored a token from after a switch back

**Open** in its cost: a switch needs the meta quorum. The ignored token is fixed.

**Found by** reading the code (model-run), and then reproduced by its test. Independent tests (model-run) showed that the first fixes were incomplete.

**Symptom.** While an alias was being switched back to a former target, a write or read went there through one gateway. A read with its token, through a gateway that had not yet seen the switch, read the other collection and lacked the row.

**Cause.** A gateway used a switch as soon as it saw it, while others still held a [lease](../catalog-transactions.md#completing-an-alias-switch) for the other target.
A token of an unknown collection makes a gateway read the catalog, but one of a former target must be ignored: the sessions of all released clients keep those.

## Failed attempts

| Attempt | Result |
|---|---|
| Read the catalog for new positions of a former target; without the meta nodes, ask two log nodes | Their answer proves only that `SetAlias` has not returned. With the links from the meta nodes to one gateway and all log nodes 400 ms late, 8 of 8 reads lacked the row |
| Also ask every gateway | It missed the token of a read, and that of a gateway that had started later. With the meta quorum and one gateway down, a client that wrote to both targets could not read through the alias: 12 of 12 counts timed out, where d25c06e served 6 of 6 |
| Tokens carry the revision of the switch, in an entry after the last shard | The audit, which decodes tokens by their documented format, rejected every such token, and a Go write listed a shard that does not exist |
| A gateway uses a change only once all log nodes but one, or all gateways, have it | It served the client of both targets in 3 of 3 runs. But a gateway that has just started cannot know that an old change once met that condition: beside two dead log nodes of five and a dead gateway, it resolved no alias in 3 of 3 runs, although the meta node was up |

Reading the catalog for every token of a former target was not built. After one switch, each read of a released client would depend on the meta nodes.

## Fix

From feature version 4, a switch or deletion takes two transactions. The first announces it, and a gateway that has the announcement reads the catalog in each call through that alias.
The second changes the alias, once every gateway has the announcement or has lost its lease, and only if that same announcement still exists. No gateway can then resolve the alias to the former target after another has used the new one,
so tokens need no check, and the polling of gateways is removed. Any gateway withdraws an announcement after 10 to 20 s, in case its caller has ended. Until an upgrade completes, a switch behaves as in d25c06e.
As before, a client's write can select the former target by its `expected_id` for 100 ms, until `SetAlias` returns. An independent test (model-run) showed that our first description had denied that.

## Cost

One more metadata commit, and a second call to each gateway. A switch that cannot complete now takes effect nowhere; before, it failed but took effect on the reachable gateways.
In one run each of an independent test (model-run), a meta node that was paused during a switch stalled calls through the alias for 1.4 s (d25c06e: 0.06 s), and beside a dead gateway, 16 concurrent switches of one alias took 2 s each in turn, so that one timed out.

**Open.** If the meta quorum is lost between the two transactions, calls through that alias fail retryably until it is back. Release d25c06e served them. A gateway with the announcement cannot tell whether another one,
beyond a partition, has seen the second transaction, so either target could be the wrong answer. Four switches of each kind on a shared machine:

| Other gateway | `SetAlias` | Time between the transactions |
|---|---|---|
| Healthy | 126-142 ms | 12-25 ms |
| Killed | 2.1 s | 2.0 s |
| Paused | 2.6 s; 5.1 s while it still has its liveness lease | 2.5 s; 5.0 s |

That time also lasts while a blocked switch is repeated, and until the withdrawal after a failed one.

## Tests

`TestLaggingGatewayHonorsEveryTokenDuringASwitchBack` and `TestReadWithATokenOfAFormerTargetNeedsNeitherMetaNodesNorOtherGateways` run on real nodes, and failed before the fix. They replace four tests whose fake catalog switched in one step.
Also `TestAliasChangesOnlyUnderAnAnnouncementThatItsCallHasPublished` and `TestAnnouncementOfAKilledGatewayIsWithdrawn`. `TestAliasResolvesIfTheMetaQuorumIsLostDuringItsSwitch` is expected to fail, and requires that the error is retryable and ends with the outage.
