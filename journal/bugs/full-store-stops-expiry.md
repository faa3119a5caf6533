# A full store stopped the expiry that would free it

**Found by** an independent test of the storage fixes (model-run).

**Symptom.** An expired drop stayed in a full directory store.

**Cause.** The upload probe failed on every flush node, and only a usable one runs expiry.

**Fix and test.** Those of [the permanent outage](upload-probe-never-passes.md). No test covers expiry on a full store.
