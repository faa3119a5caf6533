# An emptied log node was ready before its groups were repaired

## How it showed

An independent test of the log (model-run) replaced the disk of one of four log nodes, took just longer than `--replacement-delay`, and waited for `/readyz`, as the manual says.
The empty node was ready after 0.2 s, while its groups had two copies. After the next disk's replacement, 8 of 16 shards had lost their quorum. It needed limited links: on loopback the moves took half a second.

## Cause

Readiness considered only the groups whose placement lists the node. A move takes its source out of that list when it starts, not when its target votes.

## Fix

The source of a move counts as a member until the move ends. It is ready if it holds a caught-up voter, and otherwise once the coordinator has seen the new voters. That also covers a move
that is reversed, because the node has not turned ready meanwhile. It asks the group's nodes for a leader before it reports a lost quorum, since a move can take far longer than a join.

`TestEmptiedSourceOfAMoveIsReadyOnlyAfterTheMove` holds the move with a hung disk on its target. It failed before the fix.

## Cost

Such a disk replacement now takes as long as the moves.
