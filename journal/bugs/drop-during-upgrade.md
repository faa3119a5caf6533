# A drop lost writes at feature version 2

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** A gateway without meta nodes kept acknowledging inserts. After a drop and an undrop, 13 to 25 of them were missing.

**Cause.** Log nodes of that version cannot close a log, and the drop waited only for gateways with a lease.

**Fix.** It waits for every registered gateway.

**Tests.** `TestDropAndRestoreLoseNoWriteAtFeatureVersion2`.

**Cost.** At feature version 2, a gateway that is down delays an undrop and the reuse of the name until it returns or is removed.
