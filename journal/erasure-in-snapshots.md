# Erasure in snapshots

## Problem

A snapshot pins the segments of a committed manifest. Those still hold the rows that were deleted or replaced since the last purge, so up to a day of takedowns stayed for as long as a *later* snapshot did.
An operator who deleted every snapshot from before a takedown had erased nothing.

## Options

| Option | Outcome |
|---|---|
| Purge the collection before each snapshot | Not built. Each snapshot and each backup would wait for a rewrite of all shards, even one that expires within minutes |
| Purge only the oldest snapshot, because an earlier one excuses the others | Not built. A row that is inserted and deleted between two snapshots is in neither, and an hourly schedule has a new oldest one every hour, so it saves no rewrite |
| Replace the snapshot by one with a new ID | Not built. A concurrent deletion of the old ID would succeed and leave the snapshot |
| Write the purged segments beside the shard's | Not built. Its owner would delete them as garbage, unless an incomplete snapshot stopped all erasure meanwhile |
| **Purge each snapshot when its shards' purge would have been due, under its own prefix** | Chosen |

A snapshot never changes, so the purge needs no owner or fence: each attempt writes the same rows under the same keys, and all of them live as long as the record.
One scan of keys selects the rows of a whole shard. Only segments with a dead row are copied, and each copy is read back before the first document is given up.

## Cost

A snapshot that outlives the deadline of its oldest unpurged write costs one scan of keys, and one copy of each segment that has a dead row. With scattered deletes that is a whole copy, which no other snapshot shares.
By calculation, an hourly schedule with a retention of 48 hours then rewrites the collection 24 times a day, and stores about 36 copies, where it stored about three. Segments without dead rows stay shared, so a collection that only grows pays the scan.
No design with immutable objects avoids that, because each snapshot needs another subset of the rows. A daily schedule pays one rewrite a day, as the live shards do.

With 100,000 rows of 768 dimensions in 4 shards and every hundredth row deleted, the purge wrote 307 MB in 1.7 s, in one run on a directory store.
One node purges a snapshot, four shards at a time, so one of terabytes takes hours. The status reports a purge that is over an hour late. Dividing a snapshot's shards among the nodes was not tried.

## What stays

- A snapshot keeps the tombstones that had not expired when it was taken, because a restore needs them.
- A purge waits while a restore reads the snapshot, and skips the snapshots of running backups. A backup can therefore hold rows that were deleted up to a day before it.
