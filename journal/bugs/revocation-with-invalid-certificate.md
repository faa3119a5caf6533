# A revoked key stayed valid beside an invalid certificate

**Found by** reading the code, in an independent test of limits and guards (model-run).

**Cause.** Certificates and API keys were reloaded together, so an expired or malformed certificate kept the previous keys in force.

**Fix.** They are reloaded separately, at no cost. An invalid `api-keys` file still keeps the previous keys, because a partly written one would lock out every client.

**Test.** `TestKeyIsRevokedWhileAnotherFileIsInvalid`.
