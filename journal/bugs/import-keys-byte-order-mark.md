# A byte order mark became part of a key

**Found by** an independent test of the connectors (model-run).

**Symptom.** Two key files with byte order marks were joined with `cat`. The first key of the second was stored with the mark.

**Cause.** Only JSON Lines had the mark removed from every line.

**Fix.** Key files use the same function.

**Test.** `TestConcatenatedKeysFilesHaveNoByteOrderMarkInAKey`. **Cost.** None.
