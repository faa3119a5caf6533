# An unchanged import of 7578b9bf was refused or slow after the upgrade

**Found by** an independent model-run test.

**Symptom and cause.**

1. A key occurred twice in a batch. 7578b9bf recorded only the final row, so the other looked like a new row before a written one. With versions it was written, even over an expired tombstone.
2. The checkpoint had `written_keys`, as after one declined version or an interruption. All those rows counted as declined under another condition, even those that a later repeat had listed there.
3. Two inputs with a common key were passed together. Their checkpoints were ordered by their hashed names.
4. Each hard link of a shell pattern's checkpoint was read as its own run. A repeat of 500 files with 200,000 rows took 19 s instead of 0.6 s.

**Fix.** A row that a recorded one replaces counts as sent. `written_keys` are looked up once, and only a key with another stored row needs a flag: no condition declines an absent key.
Such checkpoints are ordered by modification time, which a repeat preserves, and links to one file are one run. That repeat now takes 0.5 s, and 0.4 s with 7578b9bf (one run each).

**Tests.** The tests of `bulk/earlier_format_test.go`.

**Cost.** As with 7578b9bf, added files that change a key and return it to its recorded row are skipped. That [stays open](import-upgrade-omitted-rows.md).

## The first fix undid deletes

**Found by** an independent model-run test.

**Symptom.** A key had the unversioned rows A, B, A, and the checkpoint had B, A. Each repeat of the unchanged input wrote A over a delete and exited with 0. With a checkpoint of only A, a repeat with `--condition` did that too. 7578b9bf skips these rows.

**Cause.** The first A, which the checkpoint omits, took the match of the recorded last A, so the last A looked new. And the test for omitted rows read the repeat's condition, although only the earlier run's matters, which is not recorded.

**Fix.** If 7578b9bf has sent any row of a key, an unmatched row that equals the key's latest sent row is never written without a flag. An unchanged input ends with that row, so the rule holds for all batch boundaries.
If 7578b9bf has sent the latest row itself, the rows through the unmatched one are known, as in that release. Otherwise the key is ambiguous, also after an [adoption](import-upgrade-changed-conversion.md). The repeat's condition no longer counts.

**Rejected,** by reasoning alone. Matching in the recorded order fails for an input that lacks earlier files, and still lets an omitted row take a later row's match. Counting the second case as known would skip appended rows with exit status 0.

**Tests.** `TestRepeatOverAnEarlierFormatUndoesNoDeleteForAnyBatchBoundaries` has every sequence of up to four rows of a key, with every set of batch boundaries and every time of the upgrade. It also passed once with six rows. `TestRecurringRowAfterAnEarlierFormatNeedsOneDecision` covers the flag.

**Cost.** A key of 7578b9bf whose input returns to its latest row needs `--ambiguous-rows` once if a later release has written or adopted that row. A repeat with `--condition` now also skips rows that were inserted before a row of 7578b9bf, as that release does.
