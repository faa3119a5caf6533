# A lagging gateway ignored a token from after a switch back

**Found by** reading the code (model-run), and then reproduced by its test. An independent test (model-run) showed that the first fix was incomplete.

**Symptom.** While an alias was being switched back to a former target, a write went there through one gateway. A read with its token, through a gateway that had not yet seen the switch, read the other collection and lacked the row.

**Cause.** A token of an unknown collection makes a gateway read the catalog. One of a former target was ignored.

**Failed attempt.** Without the meta nodes, the first fix asked two log nodes, as for the alias lease. Their answer proves only that `SetAlias` has not returned, and a gateway uses a switch as soon as it sees it.
With the links from the meta nodes to one gateway and all log nodes 400 ms late, 8 of 8 reads lacked the row.

**Fix for new positions.** A gateway remembers the positions of each former target that were written before one of its catalog reads, and reads the catalog only for a higher one. If the meta nodes do not answer in 100 ms, it asks two log nodes and every gateway
that has not stopped. If one knows of a later change or does not answer, and the meta nodes stay silent for another 500 ms, the read fails retryably. In the case above, 4 of 4 reads now do.

**Cost.** One catalog read for a token of a former target with new positions, or 100 ms without meta nodes. Such a read fails while both the meta nodes and a gateway are unreachable.

**Fix for other tokens.** That left two cases: a token without a new position, like that of a read, and one from a gateway that started after the lagging one lost the meta nodes.
In the first, the token was the same before and after the switch, so no check of it could be both right and available. A token now [names the switch](../docs/formats/token.md) that its gateway has used.
A gateway whose catalog is older reads the catalog, or fails retryably.

| Option | Outcome |
|---|---|
| Read the catalog for every token of a former target, and fail without it | Not built. The sessions of all released clients keep those tokens, so after one switch each of their reads through the alias would fail for a whole outage of the meta nodes |
| A gateway uses a switch only once all gateways have it, or all alias leases have expired | Not built. While a gateway is down, each switch would stop all calls through the alias for over 2 s, and for as long as two log nodes are down too |
| The token carries the alias's revision | Built. It was first dismissed, wrongly, because released clients decode and merge tokens. They keep the maximum of each shard and do not check the shard count, so an entry after the last shard passes through them |

**Measured.** On a real cluster whose second gateway and log nodes were cut off from the meta nodes, a count with a read's token succeeded there without the entry. With it, the count fails retryably, and a token from before the switch is still served.
The Python client of d25c06e decodes such a token and encodes it unchanged.

**Cost of the entry.** It needs feature version 4. For 256 shards, a token grows from 390 to 402 characters, and building it takes 11 to 14 µs instead of 5 to 7 µs (three runs each, on a loaded machine). It adds no call unless the gateway lags.
If the meta nodes restart from lower revisions, a former target's older token costs a catalog read each time.

**Open.** Tokens without the entry have only the check of new positions, and so keep both cases until `SetAlias` succeeds:

- The token in the error of a partly failed insert, update or delete by key. When failed attempts together complete a write, the released Go client builds `ShardPositions` from those tokens, and would list a shard that does not exist.
- Any token of a collection with 4,096 shards, because the released Go client rejects a higher index, and any token before feature version 4.

**Tests.** `TestLaggingGatewayHonorsATokenFromAfterASwitchBack`, `TestTokenOfAFormerTargetIsIgnoredWithoutMetaNodesOnlyIfNoGatewayHasSwitchedBack`, `TestLaggingGatewayHonorsTheTokenOfEachSuccessfulCallDuringASwitchBack`,
`TestPartitionedGatewayHonorsTheTokenOfAReadDuringASwitchBack` and `TestEachCallThroughAnAliasReturnsItsRevision`. `TestLaggingGatewayHonorsTheTokenOfAPartlyFailedWriteDuringASwitchBack` is expected to fail.
