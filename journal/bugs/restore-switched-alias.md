# A restore switched an alias that had just been created

**Found by** an independent test's reading of the code (model-run), and reproduced with a proxy.

**Cause.** Restore listed the aliases, and then set the absent ones unconditionally.

**Fix.** It sets them with `if_absent`, which the alias's transaction checks. We first assumed that earlier gateways ignore that field, but they refuse it, which an independent test (model-run) found. The call is then repeated without it, so the listing remains. The same holds for `omit_vectors` of [a resumed import](import-partial-sample.md).

**Tests.** `TestRestoreDoesNotSwitchAnAliasThatIsCreatedMeanwhile` and `TestCommandsOmitTheFieldsThatAGatewayRefuses`.
