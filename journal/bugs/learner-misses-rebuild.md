# A meta node that is catching up misses a rebuild

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A meta node that is still catching up during a rebuild by `declare-lost` never joins the rebuilt metadata. Empty its directory and restart it.

**Cause,** by reading. A learner has stored no lineage, so `compareLineage` ignores every later generation, and `completeStart` waits without end. The workaround was not tested.

**Test.** None yet.
