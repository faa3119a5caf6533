# Replacing an empty collection discarded its index and schedule

**Found by** a reading of the code in an independent test (model-run), and reproduced on real nodes.

**Symptom.** An operator created a collection with an index and a snapshot schedule, and restored a backup without either into it. The result had neither, and so took no snapshots. No message said so.

**Cause.** The replacement had only the settings of its source.

**Fix.** The transaction that publishes it keeps the index and the schedule that the source lacks. Where both have one, the source's applies, as does its `seal_interval`. A warning names a different interval, because a repeated create with the earlier one then conflicts.
Refusing such a target would have stopped restores that d25c06e completed.

**Test.** `TestReplacementKeepsTheSettingsThatItsSourceLacks`.

**Cost.** None.
