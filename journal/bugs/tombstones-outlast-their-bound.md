# Tombstones outlasted their bound after a restart or a lowered retention

**Found by** an independent model-run test, which restarted flush nodes under a retention of 56 s, and a key stayed for 107 s. After a change from 3,600 s to 48 s, one stayed for 94 s.

**Cause.** Marks were an eighth of the *former* retention apart. That used up the whole allowance, and an idle shard committed its ages only as often, or once a minute.

**Fix.** Every checkpoint gets a mark, and marks are removed only while the error of an age stays below a tenth of that age. The owner of an idle shard also stores the age of its manifest 128 times in a retention, in a key of its own, and the next owner adds that. Each change of owner still loses up to one such interval, and the time without an owner.

The first attempt committed the manifest that often. The simulation refused it: garbage collection follows each commit, so an idle shard never settled. A commit at each handover was not built, because it covers neither a crash nor a move.

**Test.** `TestLoweredRetentionCountsFromTheDelete`, `TestNextOwnerContinuesTheAgeOfTheManifest`, `TestManifestAgeBelongsToOneVersion`.

**Cost.** By calculation, a busy shard with a retention of 7 days has about 150 marks instead of 9, which adds 2 KB to its manifest. An idle shard with unexpired tombstones writes one small key every 10 minutes, and at most every second under a short retention.
