# Records of replaced nodes block alias switches, and the status reports no problem

**Found by** an independent test of the [fence of replaced nodes](replaced-node-fence.md) (model-run). Machines with a log node and a gateway crashed, and were replaced under the same names with empty directories and new addresses.
After two replacements, or one while a log node was down, `SetAlias` failed at its deadline of 15 s. With d25c06e it took at most 0.3 s. After an upgrade that changed the gateways' addresses, a restore into an empty collection failed too.

**Cause.** If a gateway does not confirm a switch, `WaitForAliasLeases` needs answers from all log records but one, including each `NAME~ID`. That wait makes the fence safe. The status omits drained records from its diagnosis.

**Open.** No fix was attempted, for lack of time. `veclog drain NAME~ID --stopped` for each replaced gateway ends the failure.

**Test.** `TestReplacedGatewayIsAProblem` is expected to fail. It covers the status, not the blocked switch.
