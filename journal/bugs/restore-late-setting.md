# A delayed upload could bring back a dropped index or schedule

**Found by** an independent test's reading of the code (model-run), and reproduced on a store in memory.

**Symptom.** A restore of the store had a setting that had been removed.

**Cause.** A removal was not recorded while the store had no document, although an earlier owner's first one could still arrive.

**Fix.** An absent setting is always recorded, and its revision wins.

**Test.** `TestIndexSettingOfTheHighestRevisionWins`.

**Cost.** Four small objects for each collection without an index and a schedule.
