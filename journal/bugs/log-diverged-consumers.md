# Consumers missed a position that was assigned again

## How it showed

In the runs of [the restart bug](log-restart-verification.md), found by an independent test of suspected faults (model-run), query and flush nodes kept the lost row and skipped the write that took its position.
Strong reads omitted that write, a flush sealed the forked history, and no node reported anything.

## Cause

A subscription resumed from a position alone. The log now prevents the reuse within the fault model, but two or three damaged disks can still cause it.

## Fix

Each record carries the term and index of its Raft entry, and a subscriber resumes with the last pair. The replica sends nothing until it has applied that entry. It ends the subscription if the entry has another term, or
as soon as it applies a later term at a lower index, which a new leader does before it takes any write. A query node then stops answering from the shard and reloads it. A flush node discards its buffer. Both log an error, and status shows the flush node's failure.

We rejected sending the last record again and comparing checksums: it detects nothing until the position is reused, and an idle shard's last record is usually truncated.

`TestConsumersDiscardRowsWhosePositionsAreAssignedAgain` damages all three disks. Before the fix, its read returned the lost row instead of the later one. The simulation's subscribers use the check and require that it never fires.

## Cost and limits

Each delivered record has two more integers. The check cannot compare an entry that is truncated, or one that was sealed before the consumer started; [the leader checks that](log-behind-checkpoint.md). A read can still use the old rows until the subscription has reached a restarted replica.
