# Three replacements under one name escaped the alias fence

**Found by** an independent test of the fixes to meta nodes and fences (model-run). After an alias switch, a partitioned gateway acknowledged inserts into the former target. A new process had taken the name of
a log node that renewed its alias lease, or of the gateway itself, either from a copy of its directory or while it ran d25c06e.

**Cause.** A registration [kept its predecessor](replaced-gateway-fence.md) only if that was a gateway with another, nonempty directory ID.

**Fix.** Log nodes have directory IDs too. A gateway's equal ID proves that its predecessor has ended only on the same host. A gateway of an earlier release counts as ended only at the same address.

**Tests.** `TestRegistrationKeepsAPredecessorThatMayStillRun` (two gateway cases) and `TestLogNodeKeepsItsDirectoryID` failed before the fix.

**Cost.** A killed gateway that returns with its directory on another host leaves `NAME~ID` until `veclog drain NAME~ID --stopped`. At first [upgrades did too](replaced-nodes-block-aliases.md).

**Second fix.** A log node that was replaced from a copy of its directory, or while it ran an earlier release, was still not kept. Its record equals that of a pod that got a new address, and counting each of those would block
alias switches after a crash of all pods. They are now kept, and together count as one process: a copy beside a running original is an outdated disk, which the fault model allows for one node at a time.
`TestRegistrationKeepsACopiedOrEarlierLogNode` and `TestReplacedLogNodeRenewsNoAliasLeaseAfterASwitch` failed before it.

[Retirement](../gateway-retirement.md) has since made `--stopped` unnecessary while the log nodes run.
