# A missed erasure deadline raised no alert

**Found by** a model-run review. Only the status reported it.

**Cause.** No metric had the delay.

**Fix.** Flush and log nodes export it, and `VeclogErasureOverdue` fires on either. It includes the purges of snapshots.

**Test.** `TestAlertRulesUseExportedMetricsAndHaveRunbooks`, and a case in `alerts_test.yml`.

**Cost.** None.
