# Query and flush nodes on an overloaded machine

Two query node tests failed under `-race` on a loaded machine. We ran up to 12 copies of each test binary on two cores of
a shared machine, some with `SIGSTOP` for 2 s at a time.

| Failure | Cause | Decision |
|---|---|---|
| Partial coverage in 8 of 24 runs of `TestShardThatCannotLoadOrSpillIsDiscarded`, and with pauses in 4 of 24 of `TestTruncationRebuildsShard` | A read skipped a shard that was 1.8 s behind, whatever its `wait_timeout_ms` | Skip only if the lag also exceeds that timeout. Both then passed 24 of 24 |
| A training sample of 200 rows instead of 300 | A reader gave up its shard while the claim of a reader that later failed filled the sample | A partial claim waits for the active ones |
| A node was ready without a loaded shard | The first manifest read had the 2 s timeout of a read that has a fallback, and its expiry counts as a failed load | The first read has a minute |

Rejected without a measurement:

- Repeating the tests' reads until they cover every shard. That would hide a shard that a handoff makes unreadable.
- Letting only an empty claim wait. That keeps the last shard's read concurrent, but with two shards of 100 rows
  and a sample of 110, one failure still leaves 10 rows. The chosen rule adds at most one shard's read to a training.

Each test's etcd member preallocates its WAL, so 250 tests at once filled the disk. Keep `-test.parallel` low when running many copies.
