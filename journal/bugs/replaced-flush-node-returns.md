# Two flush processes with one name fenced each other

**Found by** an independent test of the cluster under faults (model-run).

**Symptom.** A paused flush node was replaced under its name, and then resumed. A shard reached epoch 133 within a minute, and with 100 ms per store request, flush calls took up to 24 s. No row was lost.

**Cause.** A process owned every shard that the placement assigned to its name, and took a new epoch whenever it was fenced.

**Fix.** It owns them only while the name's record has its address, which is also where flush calls go. The other process waits, and registers again once the first has lost its lease.

**Test.** `TestOnlyTheRegisteredProcessOfAFlushNodeOwnsItsShards` failed before the fix.

**Cost and limits.** A node that restarts at another address takes its shards only after its registration. Two processes that advertise the same address still fence each other, and the status names no second process.
