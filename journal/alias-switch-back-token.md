# A lagging gateway ignored a token from after a switch back

**Found by** reading the code (model-run), and then reproduced by its test.

**Symptom.** While an alias was being switched back to a former target, a write went there through one gateway. A read with its token, through a gateway that had not yet seen the switch, read the other collection and lacked the row.

**Cause.** A token of an unknown collection makes a gateway read the catalog. One of a former target was ignored.

**Options.** Reading the catalog for every such token was rejected: a client's session keeps them, so each of its reads after a switch would have waited for the meta nodes.

**Fix.** A gateway remembers the positions of each former target that were written before one of its catalog reads, and reads the catalog only for a higher one. If the meta nodes do not answer in 100 ms, it asks the log nodes, as for its alias lease. If those know of a later change, or too few answer, the read fails retryably.

A token without a new position, such as that of a read, can still be ignored until `SetAlias` returns. So can any token if both the gateway and the log nodes lack the meta nodes, and `SetAlias` then fails.

**Cost.** One catalog read for a token of a former target with new positions, or 100 ms without meta nodes.

**Test.** `TestLaggingGatewayHonorsATokenFromAfterASwitchBack`.
