# Pinned log and marks

## A cold shard pins its group

The log is truncated per group. With a `seal_interval` of a week, one unsealed row kept everything that a busy shard wrote after it, until 1.5 GB disks were full
with a backlog of 66 MB. Admission counts the backlog, so nothing asked for the seal that would have ended it.

| Option | Assessment, on paper |
|---|---|
| Truncate per shard by rewriting entries | Raft entries are immutable, and followers catch up from them |
| The flush node seals a group's shards together | They can have different owners, and no owner knows the log's disks |
| Only the leader asks for seals | The smallest disk may be a follower's |
| **Every replica asks, through the existing `Seal` call** | Chosen. It is idempotent, and needs no new protocol or format |

The limit covers bytes and stored entries, because a trickle of small writes exhausts the entry index first. The groups that pin the most go first, so a neighbor
keeps its interval. The retention margin is now also capped by the disk: 1 GiB of it alone would fill a small volume.

The same load then wrote 2,500 MiB without a lasting refusal, and each WAL held 513 MiB at the end.

The first version took the total from the node's counters, and the groups' sizes later, from the workers. The check and the maintenance have the same period, so
a group's maintenance often ran in between. A trace showed a total of 1.62 times the limit beside a single group of 0.04: the busy group was already flushed, and
the neighbor was sealed instead. The selection now sums the sizes that it collected, and the counters only decide whether to collect them.

## Marks

A mark of 16 bytes per shard was added every 500 ms until truncation: up to 13 GB a day with 4,096 shards. Dropping the timed marks would lose the lag estimate
and the truncation of quiet groups. Keeping only the newest ones would leave no mark old enough to truncate at. A group now keeps 48 marks plus two per scan
distance of retained bytes, and removes the one whose neighbors are closest. With 4,096 shards and a trickle of writes, the heap profile showed 4.1, 4.1, 3.1 and 2.6 MB
of marks after one to four minutes.

## Limits in rare cases

A repair or move pauses while its target is at the reserve. A replica whose WAL has no space for another file takes no rows until sealing frees some, and its group continues on the other two.

Each delete by filter of a client's producer holds one retry entry per log group for 5 minutes.
