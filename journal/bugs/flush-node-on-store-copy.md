# A flush node sealed into a copy of the store

**Found by** an independent model-run test. One flush node restarted with an earlier copy of the store, as in a rolling move to another volume. It took shards, `flush` succeeded, and the cluster's store lacked those rows.

**Cause.** A node compared only the IDs in `cluster.json`, which a copy has too.

**Fix.** A starting flush node writes a new object and asks the running flush nodes for it, or without those the query nodes. It exits if they answer and none finds it.
If nobody has found it, the node asks the flush nodes again once it has registered. A second independent test needed that: two nodes that started together on different stores both served, and one store lacked 45 of 100 flushed rows.

Requiring the last segment of each manifest was rejected: one lost object would stop every flush node, and a copy of an idle cluster passes.
The first version wrote the object into the store's root. A directory store remembers one object there to notice an unmount, so a query node that had seen the probe failed all reads of the store after its deletion.

**Tests.** `TestFlushNodeRefusesACopyOfTheStore`, which also found that mistake, and `TestFlushNodesThatStartTogetherRefuseTwoStores`.

**Cost.** A write, a delete and a lookup on each peer at each start, and up to 15 s if the peers do not answer. Without an answer the node starts, so a copy is not noticed beside nodes of an earlier release, or if each store has several flush nodes that start together. Of two nodes with different stores, either or both may exit.
