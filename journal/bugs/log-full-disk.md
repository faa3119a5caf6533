# A repair filled a log disk, and its node exited at every start

## How it showed

An independent test of the log (model-run) stalled the object store until inserts were refused, and then killed one of six log nodes. Its replicas were rebuilt on the other node
of its zone, which filled its volume and exited with `ENOSPC`. It still did so at every start 200 s after the stall, and one shard had no leader.

## Cause

Only a leader's admission looked at free space. A follower stored whatever it was sent, up to the last byte of its last file. Releasing a file needs a snapshot and one more frame, for which no space was left.
A voter with a smaller volume could fill it in the same way before its shards' checkpoints were overdue, and so could the copies that reclamation makes.

## Fix

- A leader ignores the responses of a learner whose node is at its disk reserve, so Raft sends it nothing more. The repair resumes when sealing frees space.
- No replica, leader or follower, takes records unless they fit in the WAL's further files with half a file to spare. This counts files, not free bytes: less than one file of free space is useless.
  It also counts the appends in progress, because the leader's view of the reserve is up to 200 ms old.
- Reclamation copies only what fits twice.

We did not make the coordinator choose targets by free space. In a stall every node is short of it, and a paused move continues by itself. A target that stays full for another reason holds its moves until space is freed or it is drained.

`TestRepairWaitsForDiskSpace` and `TestVoterWithAFullDiskRestartsAndCatchesUp` failed before the fix, because the node exited. The second also failed now and then with the
first version of the fix: a frame that is larger than a file extends it, for which spare files are no help.

## Cost

During a stall, a dead node's groups can stay on two replicas until the stall ends. A volume loses up to one WAL file (64 MiB) of usable space. A WAL that an earlier release has filled completely still needs space from outside.
