# A lagging gateway ignored a token from after a switch back

**Found by** reading the code (model-run), and then reproduced by its test. An independent test (model-run) showed that the first fix was incomplete.

**Symptom.** While an alias was being switched back to a former target, a write went there through one gateway. A read with its token, through a gateway that had not yet seen the switch, read the other collection and lacked the row.

**Cause.** A token of an unknown collection makes a gateway read the catalog. One of a former target was ignored.

**Failed attempt.** Without the meta nodes, the first fix asked two log nodes, as for the alias lease. Their answer proves only that `SetAlias` has not returned, and a gateway uses a switch as soon as it sees it.
With the links from the meta nodes to one gateway and all log nodes 400 ms late, 8 of 8 reads lacked the row.

**Fix.** A gateway remembers the positions of each former target that were written before one of its catalog reads, and reads the catalog only for a higher one. If the meta nodes do not answer in 100 ms, it asks two log nodes and every gateway
that has not stopped. If one knows of a later change or does not answer, and the meta nodes stay silent for another 500 ms, the read fails retryably. In the case above, 4 of 4 reads now do.

**Cost.** One catalog read for a token of a former target with new positions, or 100 ms without meta nodes. Such a read fails while both the meta nodes and a gateway are unreachable.
That is an open regression, because reads are promised to need only a log quorum and a query replica. An independent test (model-run) wrote to both targets by name and read through the alias, with two of three meta nodes and another gateway killed:
12 of 12 counts timed out, where d25c06e served 6 of 6.

**Open.** Until `SetAlias` succeeds, a lagging gateway still reads the other target, as it does for a read without a token, in two cases:

- The token has no new position, like that of a read.
- The token comes from a gateway that started after the lagging one lost the meta nodes, and neither the gateways nor the two log nodes that it asks have seen the switch.

Two designs would close both. They were assessed, and neither was built:

| Option | Cost |
|---|---|
| Read the catalog for every token of a former target, and fail without it | The sessions of all released clients keep those tokens. After one switch, each of their reads through the alias would wait for the meta nodes, and fail for the whole of an outage |
| A gateway uses a switch only once all gateways have it, or all alias leases have expired | While a gateway is down, each switch, and each start of a gateway, would stop all calls through the alias there for over 2 s, and for as long as two log nodes are down too. A record in the catalog that a switch is complete would spare the starts |

**Second failed attempt.** Tokens carried the revision of the switch in an entry after the last shard, which released clients merge like a position. That closed both cases for successful calls through the alias.
But the audit, which decodes tokens by their documented format, rejected every such token, and an independent test (model-run) saw a Go write list a shard that does not exist. That is worse than the bug, so we undid it.

**Failed attempt for the regression.** The lagging gateway cannot tell a dead gateway from one that uses a switch beyond a partition, so it cannot just ignore one that does not answer.
We therefore made every gateway use a change of an alias only once all log nodes but one, or all gateways, have it. The answers of two log nodes then suffice, and no gateway is asked.
But a gateway that has just started cannot know that an old change once met that condition. Three runs of each case on real nodes, with a timeout of 20 s:

| Count through the alias | Without the change | With it |
|---|---|---|
| Meta node and the other gateway killed; new positions of a former target | Failed | Served |
| Two of five log nodes and the other gateway killed; this gateway restarted; meta node up | Served | Failed |

The second row affects every call through every alias, even one that was never switched, and breaks the promise that the meta nodes suffice to resolve it. That is worse than the bug, so the change was not kept.

**Left to try.** A switch in two catalog transactions should close the regression and both open cases. The first announces it. The second changes the target, once all gateways have the announcement or their leases have expired.
A gateway that knows of an announcement reads the catalog for each call. That needs a new catalog record, a way to withdraw the announcement of a caller that has failed, and a fallback for gateways of earlier releases. It was not built.

**Tests.** `TestLaggingGatewayHonorsATokenFromAfterASwitchBack` and `TestTokenOfAFormerTargetIsIgnoredWithoutMetaNodesOnlyIfNoGatewayHasSwitchedBack`. `TestLaggingGatewayHonorsEveryTokenDuringASwitchBack` and `TestReadWithATokenOfAFormerTargetNeedsNeitherMetaNodesNorOtherGateways` are expected to fail.
