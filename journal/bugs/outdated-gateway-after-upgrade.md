# A drained gateway of an earlier release kept serving

**Found by** an independent model-run test. A gateway of 362a797c was paused and drained, so that the feature version could rise. After it resumed, its update erased a row's version, and it returned wrong components of an `int8` vector.

**Cause.** The version rises without drained nodes, which may still run. Only the node's own registration checked its release.

**Fix.** Every internal call states the version that its caller supports. A node refuses a caller below the cluster's version, and checks each message of an older caller's stream, which can be older than the version.
Waiting for drained nodes instead would let one destroyed machine block an upgrade.

**Tests.** `TestEarlierReleaseIsRefusedOnceTheVersionHasRisen`. The original case was rerun with real processes, changed only to wait for version 6.

**Cost.** One header on each call. `veclog recover` and `declare-lost` must be those of the cluster's release. A node enforces the version only once it has read it from the meta nodes.
