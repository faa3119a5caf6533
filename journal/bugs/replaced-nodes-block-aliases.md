# Records of replaced nodes blocked alias switches, and the status reported no problem

**Found by** an independent test of the [fence of replaced nodes](replaced-node-fence.md) (model-run). Machines with a log node and a gateway crashed, and were replaced under the same names with empty directories and new addresses.
After two replacements, or one while a log node was down, `SetAlias` failed at its deadline of 15 s. With d25c06e it took at most 0.3 s. After an upgrade that changed the gateways' addresses, a restore into an empty collection failed too.

**Cause.** If a gateway does not confirm a switch, `WaitForAliasLeases` needs answers from all log records but one. Those included each `NAME~ID`, for as long as any gateway was unaccounted for, so they accumulated.
Earlier releases do not record their exit, so such an upgrade left every gateway unaccounted for. The status omitted drained records from its diagnosis.

**Fix.**

- A gateway asks a replaced or drained log node only with a catalog from before that. The coordinator advances the aliases' revision, waits until all log records but one report it, and deletes the record. No earlier catalog gets a lease again, so the wait is needed once, not at every switch.
- A node of an earlier release revokes a lease that its liveness key still has only after its last request. The meta node that receives that call sets `has_stopped` for it. A watch cannot tell a revocation from an expiry, so this is in the server.
- The status reports each replaced gateway that may still run, with the command that ends it. That is critical while two log nodes are absent.

**Rejected, on paper.** Log nodes could refuse the requests of a replaced gateway, which would end its record without an operator. That needs the process's identity on every call and relay, and earlier releases send none.

**Tests.** `TestAliasSwitchNeedsNoOperatorAfterMachinesAreReplaced`, `TestExitOfAnEarlierReleaseIsRecorded` and `TestReplacedGatewayIsAProblem` failed before the fix.
In one rolling upgrade each from d25c06e to new addresses, both gateways stayed listed and a switch took 2.1 s before the fix; after it none did, and a switch took 0.1 s.

**Cost.** A gateway that is partitioned from the meta nodes while such a log record is deleted resolves no alias until it returns. A gateway that was killed, or that stopped without a quorum of meta nodes, still needs `--stopped` once it is replaced:
nothing distinguishes it from one that serves in a partition. Two log nodes that are replaced with empty disks at once, beside such a gateway, block switches until then.

[Retirement](../gateway-retirement.md) has since made `--stopped` unnecessary while the log nodes run.
