# A leader removed a voter whose disk was reinstated

## How it showed

The [log simulation](../log-simulation.md#what-it-found) found it in 1 of 30,000 schedules, and only the simulation was changed. A reading of the journal (model-run) listed it as open.
A node starts without its volume, and then with it. The leader still has a probe response of the first process, and removes the intact voter as lost.

Scripting it showed a worse case, which needs no delayed message. With the third node down, the leader proposed the removal at once. It committed when the reinstated voter restored the quorum, and so ended that quorum again.

## Cause

The leader learned of a disk only from the first response on its own probe stream, and removed a lost voter unconditionally.

## Fix

Every probe names its sender's disk. While that contradicts the response, the disk counts as unknown. A lost voter is removed only if the others have a quorum without it.
A node also keeps its [exclusions](log-restart-verification.md) across a change of disk, so that the reinstated voter does not wait for the third node.

`TestOutdatedProbeResponseRemovesNoReinstatedVoter` and `TestReinstatedVoterCompletesAQuorum` failed before the fix.

## Cost and limits

A probe has 9 more bytes. A leader that has had no message from the new process can still remove the voter, as it could have a moment before the reinstatement. The simulation therefore still counts a disk as lost until every peer knows of its return.
