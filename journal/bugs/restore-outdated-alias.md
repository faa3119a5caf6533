# A copy of a live store restored an alias's former target

**Found by.** An independent test of the backup fixes (model-run). d25c06e has it too.

**Symptom.** An alias was switched after `aliases/` was copied and before `checkpoints/`. Restore printed a time after the switch, and gave the alias its former target.

**Cause.** The records supply the time, and nothing related them to the aliases.

**Fix.** From feature version 4 on, flush nodes also store the aliases under `cluster-aliases/`, before any later record. The documented order copies that after the records, and restore takes the newer of the two. It warns of an alias whose collection it does not restore.

An alias revision in each record would only have named the gap, and would have changed keys that earlier releases verify. A store that only earlier releases have written still lacks the information.

**Test.** `TestCopyOfALiveStoreHasAliasesAsRecentAsItsRecords`.

**Cost.** Two more objects, and twice the requests for each change of an alias.
