# A gateway's replacement confirmed fences for it

**Found by** an independent test of the core (model-run). A gateway was partitioned, and another process took its name at another address, as when a pod on an unreachable machine is replaced.
An alias switch returned at once, and the first process acknowledged inserts into the former target.

**Cause.** Fences address gateways by name, and a registration overwrote the earlier record.

**Fix.** The registration keeps that record as a drained node named `NAME~ID`, which every fence then covers. It does not if the earlier process reported its exit, or had the same data directory, whose lock the new one holds,
or the same IP address and port. Refusing the second process would have kept a lost machine's gateway down until an operator acts.

**Test.** `TestReplacementOfAGatewayDoesNotConfirmFencesForIt` failed before the fix.

**Cost.** That of [an unreachable gateway](drained-gateway-fence.md), until `veclog drain NAME~ID --stopped`. This fix missed [three other replacements](replaced-node-fence.md), and [failed on a full volume](gateway-start-on-full-volume.md).

[Retirement](../gateway-retirement.md) has since made `--stopped` unnecessary while the log nodes run.
