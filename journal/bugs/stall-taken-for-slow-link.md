# A short stall was taken for a slow link

**Found by** reading the code (model-run), and then reproduced by its test. No release had this estimate.

**Symptom.** After a stall of all connections, a client took its link as [slow](slow-link-failover.md) for 30 s. In that time, a call on a dead connection would wait up to 15 s for the keepalive.

**Cause.** The probe of the busy connection failed during the stall, and that of the idle one succeeded after it.

**Fix.** Both clients then probe the busy connection again, and withdraw the estimate if it answers.

**Cost.** One more probe. A message that ends during it no longer shows a slow link, so the next may be moved once.

**Tests.** `TestStallOfAllConnectionsIsNotTakenForASlowLink` and the same in Python.
