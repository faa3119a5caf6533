# Long words matched by their first 128 bytes

**Found by** an independent model-run test.

**Symptom.** A search for one Cyrillic file name of 85 characters matched all 30 files of its shoot.

**Cause.** The analyzer truncated each word to 128 bytes, in rows and in queries.

**Fix.** A longer word keeps up to 95 bytes, followed by a space and 128 bits of its SHA-256. No other word has a space. [Stored indexes rebuild themselves](../analyzer-versions.md).

**Cost.** One hash for each such word.

**Test.** `TestLongWordsWithOnePrefixDiffer`.
