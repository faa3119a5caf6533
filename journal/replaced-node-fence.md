# Three replacements under one name escaped the alias fence

**Found by** an independent test of the fixes to meta nodes and fences (model-run). After an alias switch, a partitioned gateway acknowledged inserts into the former target. A new process had taken the name of
a log node that renewed its alias lease, or of the gateway itself, either from a copy of its directory or while it ran d25c06e.

**Cause.** A registration [kept its predecessor](replaced-gateway-fence.md) only if that was a gateway with another, nonempty directory ID.

**Fix.** Log nodes have directory IDs too. A gateway's equal ID proves that its predecessor has ended only on the same host. A gateway of an earlier release counts as ended only at the same address.

**Tests.** `TestRegistrationKeepsAPredecessorThatMayStillRun` (two gateway cases) and `TestLogNodeKeepsItsDirectoryID` failed before the fix.

**Cost.** Earlier releases do not record their exit, so an upgrade that changes a gateway's address, as on Kubernetes, leaves `NAME~ID` until `veclog drain NAME~ID --stopped`. So does a killed gateway that returns with its directory on another host.

**Open.** A log node that is replaced from a copy of its directory, or while it runs an earlier release, is not kept. Its record equals that of a pod that got a new address. Keeping those would block
alias switches after a restart of all pods, which must need no operator. `TestRegistrationKeepsACopiedOrEarlierLogNode` is expected to fail.
