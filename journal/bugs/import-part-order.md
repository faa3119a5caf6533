# Hexadecimal part files were imported out of order

**Found by** an independent test of the connectors (model-run).

**Symptom.** Polars names parts `00000009`, `0000000a`. They were read as 0, a-f, 1-9. All 100 repeated keys kept an older row, and with `--keys-file` 1,500 of 1,600 keys got another row's vector.

**Cause.** Natural order pads each run of decimal digits, so `0000000a` sorted as 0 followed by a letter.

**Fix.** Names that differ only in hexadecimal digits at the same positions are put in byte order, which is numeric order in any base. That applies to Polars' names, and to a padded counter from 0 or 1 without a gap. A wider rule [misordered other names](import-lettered-names.md).
Polars' names form their own group, because a date of eight digits beside them had disabled their order (`TestOnlyHexadecimalCountersLeaveNaturalOrder`). Hexadecimal numbers without padding stay in natural order; we know no writer of them.

**Options not taken.** Reading every run of hexadecimal digits as a number puts `b1` between `a9` and `a10`. Byte order for names of equal length is not transitive.

**Test.** `TestNumberedFilesAreReadInNumericOrder`.

**Cost.** Such directories get other row indexes than before.
