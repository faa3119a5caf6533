# A log outage let a request ID expire

**Found by** an independent model-run test. Committed inserts were resent every 3 s while two or all three log nodes were paused for 375 s. Afterwards 9 to 16 of 60 resends revived a deleted key. With 2 of 6 log nodes killed, 8 and 10 of 29 did.

**Cause.** Log time follows the monotonic clock. A resumed replica still knows its former leader, so its first maintenance saw no [outage](../abandoned-calls.md#keeping-a-request-id) and expired every entry. That replica could then lead.
With six nodes, only those with a replica of a leaderless group saw the outage. If that group held the binding, the resend failed before its rows were sent, and their shards on other nodes aged normally.

**Fix.** More than 24 s between two maintenances, twice the interval of an idle group, count as an outage. After a retryable failure of the binding, the gateway probes the rows' shards, as it does after a failed read.

**Cost.** An ID is bound for longer after a pause. A failed binding is followed by one probe of each shard of its write.

**Tests.** `TestRequestIDDoesNotAgeWhileItsReplicaIsPaused` and `TestUnconfirmedBindingRefusesEveryRow`. The second used to require that nothing follows the binding, and now requires probes that store no row.
