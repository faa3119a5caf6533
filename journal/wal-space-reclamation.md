# Reclaiming space in a shared WAL

## Problem

A file can go only when no group needs it. A group that is idle keeps its last snapshot in an old file
for ever, and a group whose checkpoint is stuck keeps its entries there, while the other groups write
123 MB/s behind it.

## Options

Only the last was built. The figures are derived, not measured.

| Option | Cost |
|---|---|
| Remove any file without live records, in any order | A stuck shard has a few entries in every file, so nothing is removed. A removed file may also hold the record that overwrote or deleted an entry in an older file, which recovery would then bring back. |
| A second log for rewritten records | Stuck data is copied once instead of repeatedly, but recovery has to merge two logs, and the second needs its own reclamation. |
| Release oldest first, and copy the oldest file's live records to the end | Chosen. One order, one recovery path, and a missing file is a gap in the numbers. |

## When to copy

- **Never during a storage stall.** Then nearly everything is live, and copying would free nothing.
  So the trigger is the ratio of log size to live bytes, not the log's size or age.
- **The ratio is 3.** The first guess was 2. But with staggered 10 s seals the log spans 10 s while the
  average shard retains 5 s, so a healthy log sits at exactly 2 and would copy entries a moment before
  their truncation. At 3, stuck data is copied once per twice its size of new writes, which bounds write
  amplification at 1.5.
- **The ratio is 1.5 when free space is below the log's size**, trading amplification of up to 3 for space.
- **A file that is at most 1/64 live is always copied**: at most 1 MiB frees 64 MiB. This is the idle-shard case.

## The race with overwrites

A copy is read without a lock, so its entry may be overwritten or truncated before the copy is written.
Comparing terms when the copy is applied looked sufficient, but fails in recovery once the file with the
overwrite has been released. Copies therefore get a frame of their own, encoded by the writer while
nothing else is in flight, after checking each record again. This costs one more sync per MiB copied.
