# Term files use up the mappings that segments need

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** Term files can use up a query node's memory mappings (300 collections with 64 filtered attributes), so that shards with small segments do not load. Raise `vm.max_map_count`.

**Cause,** by reading. `Cache.MapFile` gives term files, which are optional, the limit of segments. `chooseMerge` leaves up to 7 small files in each column.

**Test.** `TestTermFilesLeaveMappingsToSegments`, expected to fail.
