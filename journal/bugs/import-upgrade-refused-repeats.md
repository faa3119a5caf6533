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

**Cost.** As with 7578b9bf, added files that change a key and return it to its recorded row are skipped, until a repeat has [adopted](import-upgrade-changed-conversion.md) that row. The checkpoint cannot tell them from rows of one batch.
