# An alias switch ignored a gateway of release 0daf24f

**Found by** a reading of this journal (model-run), which had accepted it. During an upgrade, a switch succeeded although an unreachable gateway of feature version 2 could keep using the former target.

**Cause.** The switch waited for the alias leases of unconfirmed gateways to end. That release holds none.

**Fix.** The switch returns a retryable error until such a gateway confirms it, or is known to have stopped.

**Test.** `TestAliasSwitchFailsWithoutAGatewayThatHoldsNoAliasLease` failed before the fix. It registers a record of version 2; it does not run that release.

**Cost.** No switch completes while a gateway of that release is down. A switch that an older gateway serves keeps the older behavior.
