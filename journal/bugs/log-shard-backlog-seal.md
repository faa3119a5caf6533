# A shard at its backlog limit got no early seal

## How it showed

An independent test of the limits (model-run) set `--max-shard-backlog` below the flush nodes' `--seal-size`, with a seal interval of an hour. Inserts were refused on an idle cluster until a manual flush.

## Cause

Log nodes requested early seals only for the limits of the whole node.

## Fix

A leader requests a seal for a shard that is past half of its own limit. That alone would leave a large batch refused at a small backlog, so a refusal for this limit requests one too.

`TestShardAtItsBacklogLimitIsSealedEarly` covers both. It failed at the first before the fix.

## Cost

With such a limit, segments are smaller. The defaults are not affected.
