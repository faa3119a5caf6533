# A gateway of 0daf24f could drop a collection that a recovery had fenced

**Found by** a reading of the code in an independent test (model-run).

**Symptom.** During an upgrade, `recover` fenced a collection beside a gateway of feature version 2. A drop through that gateway keeps only the flushed rows, so an undrop would lack acknowledged ones. The test reproduces the fence, not the old gateway's drop.

**Cause.** Only gateways from feature version 3 on refuse to drop a fenced collection.

**Fix.** `recover --accept-data-loss` fences nothing while such a gateway is registered, unless it is drained and absent. Undoing the drop afterwards is not possible, because the name may have been used again.

**Limits.** An operator can still roll a gateway back to 0daf24f between an interrupted recovery and its repetition.

**Test.** `TestRecoverFencesNothingBesideAGatewayWhoseDropIgnoresFences`.

**Cost.** A recovery during an upgrade from 0daf24f must first upgrade or drain the gateways.
