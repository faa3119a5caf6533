# A kill and a power loss could tear `member.json`

**Found by** [a code review](../code-review.md) (model-run), by reasoning.

**Cause.** The file is exchanged with a spare, and the directory is then synced. After a kill between the two, the spare is still `member.json` on the disk, and the next process overwrote it in place.

**Fix.** A start removes the spare and syncs the directory.

**Test.** `TestRestartDoesNotOverwriteTheLastDurableStateFile` failed before the fix. A hard link stands for the unsynced directory entry; no real power loss was tested.

**Cost.** One directory sync at each start.
