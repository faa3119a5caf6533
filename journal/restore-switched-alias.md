# A restore switched an alias that had just been created

**Found by** an independent test's reading of the code (model-run), and reproduced with a proxy.

**Cause.** Restore listed the aliases, and then set the absent ones unconditionally.

**Fix.** It sets them with `if_absent`, which the alias's transaction checks. Earlier gateways ignore that field, so the listing remains.

**Test.** `TestRestoreDoesNotSwitchAnAliasThatIsCreatedMeanwhile`.
