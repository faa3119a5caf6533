# One request took many times its size

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** One request below 64 MiB took a gateway with a limit of 630 MiB to 934-1,658 MiB.

**Cause.** Converted vectors and attributes were appended to growing buffers, and earlier rows retained every outgrown array. Element limits applied to each list, so a batch could hold 33 million empty strings of 16 bytes each.

**Fix.** Vectors are converted into blocks of 4 MiB, and the attributes of a large request are no longer copied. A request with over 2,560,000 strings in its lists, which is 256 for each row, is invalid.

**Test.** `TestInsertAllocatesItsStoredRowsOnce`, which allocated 129 MB for 17 MB of vectors and 8 MB of attributes, and `TestStringsOfAllListsAreLimited`.
