# The audit log omitted fields and calls

**Found by** an independent test of limits and guards (model-run), on d25c06e.

**Symptom.** Setting and removing a snapshot schedule gave the same record. Object transfers, and calls with a key of a lower level, had none.

**Cause.** The record held only scalar fields, and only `Method.Serve` wrote it, which uploads and denials never reach.

**Fix.** Records include messages, maps and the name of a restored collection. Both adapters log denials, and every transfer is logged. Calls without a valid key are not, because anyone could fill the log with them.

**Cost.** A backup adds one line for each read of up to 4 MiB.

**Test.** `TestEveryAdministrativeCallIsLoggedWithItsRequest`.
