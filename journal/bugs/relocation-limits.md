# The wait and the memory of a relocation

**Found by** a [review of the index](../index-review.md) (model-run), and reproduced by the tests below.

| Fault | Fix | Test | Cost |
|---|---|---|---|
| The replacement of an extension waited without a limit for a shard that had entries but no replica. No sweep ran meanwhile | After 30 s the shard's entries are discarded | `TestReplacementOfAnExtensionDoesNotWaitForeverForAnUnloadedShard` | They are built again with the replica |
| The map of recently moved rows was outside the memory limit | It counts as list memory, at an estimated 128 bytes a row | `TestRecentlyMovedRowsCountAsListMemoryUntilTheListsAreSettled` | Lists near the limit are evicted earlier |
