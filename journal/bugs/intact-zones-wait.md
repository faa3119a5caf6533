# Two intact zones wait for an operator

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** Two intact zones serve nothing if the third was lost after a clean stop of all nodes, during another zone's maintenance, or after a meta node's restart during a partition. A log node that returns beside a lost one also waits for the meta quorum. Restart the lost nodes, or run [`declare-lost`](../../docs/operating.md#a-lost-zone-or-node).

**Cause,** by reading. The nodes cannot tell these histories from ones with an old disk, in which serving loses a write. A clean stop makes a recorded absence permanent (`resolveLeasesAtStop`), so the readmission needs the lost witness. [The object store as a witness](../two-intact-zones.md) is the best untried option.

**Tests.** `TestZoneReturnsBesideALostZoneAfterAMetaNodeHasRestarted`, `TestZoneReturnsFromMaintenanceBesideALostZone`, `TestLogNodeReturnsBesideALostOneWithoutMetaNodes`, expected to fail.
