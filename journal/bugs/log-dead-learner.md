# A dead learner blocked its replacement and its drain

## How it showed

An independent test of the log (model-run) gave a node an empty disk, added another node while the first caught up, and then killed the first. After 60 s, six moves remained and its drain had not finished.

## Cause

A move ends when all of the group's placed nodes vote, which a dead learner never does. While a group had a move, the coordinator replaced only the move's target.

## Fix

It now replaces any dead member of a moving group that has a live majority. A move lists every node that has left the placement during it, because each may still be a voter. None of them counts as drained, or as [ready with an empty disk](log-readiness-during-moves.md), before the move ends.

`TestDeadMemberIsReplacedDuringAnotherMove` failed before the fix.

## Cost

The first target no longer counts against `--max-moves-per-node` once the second is chosen. The drain of a failed target now waits for the end of its moves.
