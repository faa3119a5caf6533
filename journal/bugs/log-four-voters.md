# A repair passed through four voters

## How it showed

An independent test of the log (model-run) saw a shard without a leader after [a repair's target had filled its disk](log-full-disk.md), and inferred this cause. A scripted simulation that crashes the target at its promotion confirmed it.

## Cause

A leader promoted the target, and removed the dead voter a tick later. In between, the quorum was three of four, so the target was needed for the entry that would have made it dispensable.

## Fix

| Option | Assessment |
|---|---|
| Remove the dead voter first | Rejected on paper. It passes through two voters, where one lost disk ends the quorum even if the dead node returns |
| **Joint consensus** | The two survivors are a majority both before and after, and no voter is given up early |

It is used only if the replaced voter is unavailable, and from feature version 4. Confirmed heads still count three of the four, which is safe, and can fail for the one tick that the joint configuration lasts.

`TestGroupSurvivesTheFailureOfARepairsTargetAtItsPromotion` failed before the fix.

## Cost and limits

The log has a new entry type. A move between two live nodes still passes through four voters, and waits if both fail at that moment.
