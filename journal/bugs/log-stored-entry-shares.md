# One shard could take all stored entries

## How it showed

An independent test of the limits (model-run) stalled the object store with `--max-stored-entries 3000`, and sent single rows to one shard. It took all entries, and then the allowance for deletes. An empty collection's first insert and first delete were refused.

## Cause

This was the only shared limit that compared just the node's total.

## Fix

Groups and collections count their stored entries, and inserts get the usual shares. Deletes ignore the shares of the byte limits, because they are small. Here each costs a whole entry, so they stop at 4/5 and 8/9 of their own, slightly higher limit.

`TestHotShardLeavesStoredEntriesForOtherCollections` failed before the fix.

## Cost

A lone shard is refused at 4/5 of the limit, and a lone collection at 8/9. The shards of one log group share their count.
