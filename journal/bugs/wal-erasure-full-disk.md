# Deleted rows stayed in the WAL of a full disk

**Open** for a disk that is full of unsealed rows; see "Limit". The other case is fixed.

**Found by** a model-run review of the code, and reproduced with the log store on a simulated disk and clock.

**Symptom.** On an idle disk with less than one WAL file of free space, a truncated entry was still stored after 12 hours, although two spare files were empty.

**Cause.** The live records of an overdue file were copied only once the active file was not overdue too. That takes new files, for which only the release of the overdue file could make space.

**Fix.** Without space for a new file, the records are copied into the files that exist. Each release then makes space for the next file.

The first version copied into the last spare file too. In an independent test (model-run) on a full tmpfs, another process took the released space, and 2 of 28 idle nodes exited.
The early copy now leaves a spare file, and 8 runs of that test then had no exit. Zeroing and recycling the released file would keep its space, and was not tried.

**Cost.** On such a disk, a live record can be copied more than once for one erasure.

**Limit.** If unsealed rows have used the spare files too, or fill half of the oldest file, its live records have no safe place to go, and the erasure waits until they are sealed or the disk has space. It then follows within a minute.
No option below removes that wait safely, so the status [reports the missed deadline](../erasure-clock.md#missed-deadlines) until the disk has space to replace every overdue file.

| Option | Assessment |
|---|---|
| Overwrite the truncated entries in place | A frame has one checksum, and can also hold live entries. A torn overwrite would corrupt acknowledged writes |
| Copy into the last free blocks | The release needs a frame too. With one block left in the last file, the test's log failed after the next truncation with "no space left on device" |

**Tests.** `TestTruncatedEntryLeavesAFullDiskThroughTheSpareFiles` failed before the fix, and `TestErasureOnAFullDiskKeepsASpareFile` with its first version. `TestTruncatedEntryLeavesADiskThatIsFullOfUnsealedEntries` is expected to fail, and also requires the report, and the erasure after the seal.
