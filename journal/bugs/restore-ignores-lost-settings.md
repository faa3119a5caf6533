# A restore reported complete data with a missing or corrupt setting

**Found by** an independent model-run test, which corrupted the document of a tombstone retention, or ended a copy of the store before it. The restored collection dropped every tombstone.

**Cause.** A corrupt setting was only a warning, and nothing showed a missing or older one.

**Fix.** All three are gaps. With `--accept-data-loss`, a lost retention becomes 100 years ([design](../settings-in-recovery.md)).

**Test.** `TestOlderMissingOrCorruptSettingIsAGap`, `TestVersionsWithoutARetentionAreAGap`.

**Cost.** A store that has lost only the setting of an index or a schedule now needs `--accept-data-loss` too.
