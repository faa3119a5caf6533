# A log outage let a request ID expire

**Found by** an independent model-run test. Committed inserts were resent every 3 s while two or all three log nodes were paused for 375 s. Afterwards 9 to 16 of 60 resends revived a deleted key.

**Cause.** Log time follows the monotonic clock. A resumed replica still knows its former leader, so its first maintenance saw no [outage](../abandoned-calls.md#keeping-a-request-id) and expired every entry. That replica could then lead.

**Fix.** More than 24 s between two maintenances, twice the interval of an idle group, count as an outage.

**Cost.** An ID is bound for longer after a pause.

**Test.** `TestRequestIDDoesNotAgeWhileItsReplicaIsPaused`.
