# A restore kept the settings of an interrupted restore of another backup

**Found by** an independent model-run test, which interrupted the restore of one backup, and restored a later one with the same rows. The copy had the earlier retention and no indexes.

**Cause.** The fingerprint that identifies a restore covered only the segments.

**Fix.** It covers the settings too.

**Test.** `TestFingerprintCoversEverySetting`.

**Cost.** This command does not resume a restore that an earlier release began.
