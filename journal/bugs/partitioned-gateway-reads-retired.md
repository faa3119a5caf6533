# A gateway without meta nodes served a retired collection

**Found by** an independent model-run test of the [fix for retired collections](retired-collection-answers.md).

**Symptom.** A gateway was cut off from the meta nodes during a move to another cluster. 40 s later, its strong get through the alias returned a row that the successor had deleted. A mirror that read through it reported a lag of 0.1 s, also after a switch within one cluster.

**Cause.** A gateway learned of a retirement only from its catalog. A move changes no alias in the source's cluster, so it ended no alias lease, and a collection's own name needed none.

**Fix.** The logs have the retirement before the successor accepts a write. A strong read now gets the write fences with the heads, and fails retryably if they show a retirement or a demotion that the catalog lacks.
A bounded read asks no log, so it becomes strong while its collection is fenced, or while the gateway has no alias lease. The fence of a move ends those leases, and completes only once each gateway has it or its lease has expired.

| Rejected, on paper | Reason |
|---|---|
| Announce the aliases at the retirement | It misses reads by the collection's own name |
| Require the alias lease for every name | One alias change would stop all calls on a gateway without meta nodes |
| Wait for the leases after the retirement | A wait that cannot end would leave no writable copy. A fence can be canceled |
| Advance a mirror's lag only with confirmed descriptions | It corrects no other reader, and the lag would grow while the meta nodes are down |

**Cost.** We did not time these. The heads of a strong read carry about 20 more bytes for each shard. Every gateway renews the alias lease twice a second, also without aliases.
Beside an unreachable gateway, the fence of a move takes 2 s longer, and the move is canceled if two log nodes are unreachable too. A gateway that misses that fence resolves no alias until it reaches the meta nodes.

**Test.** `TestGatewayWithoutMetaNodesReadsNoRetiredCollection`.
