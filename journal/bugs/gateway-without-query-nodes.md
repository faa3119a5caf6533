# A gateway that reached no query node kept its clients

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** Its health check reported `SERVING` while all its reads failed.

**Cause.** It pinged only log nodes.

**Fix.** It also reports `NOT_SERVING` while query nodes hold leases and none answers it within 4 s. With the log's 300 ms, an overload of the query nodes could make all gateways report that together.

**Test.** `TestHealthFollowsIsolation`, on a fake cluster.

**Cost.** One ping a second for each gateway.
