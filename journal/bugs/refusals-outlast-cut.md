# Gateways avoid a returned query node beside a saturated mirror

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** For 3-4 s after a query node returns from a partition, gateways avoid it, although its saturated mirror refuses searches.

**Cause,** by reading. `listLateNodes` avoids a node while its delay estimate exceeds the mirror's latency. The estimate falls by 50 ms a second, whatever new probes show, and the search gate's refusals keep the mirror's latency low.

**Test.** `TestReturnedNodeRelievesItsSaturatedMirror`, expected to fail.
