# One large text insert delays all collections

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** One insert of 53 MiB of text into a collection with a text index delays the rows and searches of other collections by up to 6 s. Send smaller inserts.

**Cause,** by reading. `Shard.BeginRecord` analyzes the text in the log consumer, on one core, and the records of other collections wait behind it. Admission counts only bytes.

**Test.** None. The delay is a speed at a size that no short test reaches.
