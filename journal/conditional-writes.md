# Conditional writes

## Problem

Changing a licence took a get and an insert, which brought back a photo that was deleted in between, and a delayed revision 1
overwrote revision 2. An update or a condition must be decided atomically with its write. Only query nodes have a key index; the log
leader, which orders writes, has none.

All times below are single runs on a shared 32-core machine with a load average of 20 to 90.

## Where the condition is decided

Only the last option was built; the others were rejected by reasoning.

| Option | For | Against |
|---|---|---|
| When the log is applied: log the request, and let each consumer evaluate it | No conflicts, so a hot key runs at log speed. An update logs no vector | A flush node would need every key's latest row, and a segment would no longer follow from its log range. A seal would depend on CEL giving the same result in every build. The outcome is known only on a query node, so the acknowledgement waits for one anyway, and retries need a second durable table there |
| On the leader, from rows that the gateway supplies and the leader's recent log | No retries | The leader keeps every recent row, 123 MB for each second of the peak load, and runs CEL on a Raft worker, where one expensive request delays all groups |
| Optimistically: the gateway computes ordinary rows from a read, and the leader validates the read | Consumers, segments, compaction and restore do not change | Conflicts cost a round trip, and progress needs a mechanism. An update logs its vector |

The leader also validates the keys of skipped rows. The read can therefore be stale, and needs no confirmed head.

## The conflict table

It is not replicated. A tracker has a start position and rejects every earlier read, so a new leader, an expired generation and a
full table all cost a retry and cannot miss a conflict. It exists only while a shard has conditional writes. With it, a plain row costs
99 to 122 ns more (`BenchmarkPlainWrite`, key formatting included), or 0.5% of a core at 40,000 rows/s; without it, one map lookup for each record.

A fixed array indexed by hash needs no eviction, but a request of 10,000 keys would nearly always hit a false conflict. The maps hold
64-bit hashes instead.

A rejection names the position to read next. That may be uncommitted, and a read would wait forever for it after a failover, so the
leader sends the rejection only once the position is applied.

## Progress on a hot key

| Variant | 64 callers on one key | Updates beside 16 inserters of that key, with slowed reads |
|---|---|---|
| Without the gateway's key locks | 253 updates/s, p99 1,813 ms | |
| Without the leader's reservations | | The first update had not succeeded after 2 minutes |
| Both | 360 to 367 updates/s, p99 240 to 274 ms | The test of three updates takes 2 to 3 s, cluster start included |

A reservation goes to the write with the earliest first attempt, plain writes included. A write asks for one only once it holds its
gateway's lock: one that reserved first and then queued would block the lock's holder for the whole timeout.

The first starvation test passed without reservations, in 20 s instead of 7, presumably because the inserters complete together and leave gaps. Delaying the
reads made it fail.

## Retries

The payload hash covers the client's request, not the computed rows. The log entry carries a bitmap of the skipped rows, so every replica's
retry table has it. A write that skips all rows is logged without a position, like a claim. A tombstone of an impossible key would have
needed no new case in the table, but would have reached segments and exports.

A merged row above 16 KiB is an invalid request, but the read may be stale, or the first attempt may have committed. The gateway first
sends a write that is always rejected unless it is a duplicate, and evaluates again at the position that it gets back.

## Reads of single-row updates

At first each update made its own call to a query node. On the saturated machine, `veclog bench updates` collapsed: 2,394 of 20,000
updates/s, a gateway of 3.3 GiB, and failed searches. Each waiting read also has a 20 ms ticker, so its cost grows with the backlog.

Small requests now share one read at a time, with a bounded queue, updates use the write stream, and their appends pass the insert gate.
These three were measured only together.

| 5,000 single-row updates/s | Gateway | Query nodes | Generator |
|---|---|---|---|
| Before | 1.51 cores | 1.01 | 0.64 |
| After | 0.80 cores | 0.74 | 0.45 |

The same workload then completed 19,810 updates/s beside 39,964 rows/s for 15 s, with no failure, at a load average of 85.
Skipped keys are not counted.

## Checks

With the conflict check disabled, `TestCatalogueLoadUnderFaults` reported 2,220 violations. With followers that do not store the skipped
rows, it reported a resent write with another outcome.
