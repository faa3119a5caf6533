# A drained gateway was skipped by every fence

**Found by** an independent test of suspected faults (model-run). A gateway was partitioned from the meta nodes, drained, and kept running. It then acknowledged writes
that a recovery, an alias switch, or a drop followed by a create discarded.

**Cause.** The coordinator deleted a drained node's record when its lease ended, and `recover` skipped drained gateways. An ended lease does not show that a process has.

**Fix.** A node sets `has_stopped` in its record as it exits. A drained gateway keeps its record until then, so the existing fences apply to it. A killed gateway cannot set the field, and
`veclog drain NAME --stopped` sets it on the operator's word.

| Rejected, on paper | Reason |
|---|---|
| A refused connection counts as stopped | A firewall can send the same answer |
| A gateway without meta nodes stops writing | Writes must continue in their outage |
| The drain of an unreachable gateway fails | The partition can also follow the drain |

The same mistake was in two more places. Drained log nodes lost their records too, while they still renewed a partitioned gateway's alias lease; they now keep them while any gateway is unaccounted for.
And a gateway served before its first registration was stored, when no fence knew of it.

**Tests.** `TestAliasSwitchWaitsForDrainedNodesThatMayStillRun`, `TestDropKeepsTheNameWhileADrainedGatewayMayStillRun`, `TestRecoverRequiresADrainedGatewayUntilItIsDeclaredStopped` and
`TestGatewayServesOnlyOnceChangesOfTheCatalogFenceIt` failed before the fix.

**Cost.** Until `--stopped`, a killed gateway slows or blocks those changes after its drain as it does before. Each exit of a node makes one more etcd write.

[Retirement](../gateway-retirement.md) has since made `--stopped` unnecessary while the log nodes run.
