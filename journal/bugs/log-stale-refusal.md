# Status reported refused inserts long after they had ended

## How it showed

In an independent test of the limits (model-run), one batch above `--max-shard-backlog` was refused, and the client went on with small ones. After 89 acknowledged inserts, 45 s later, status still reported refused inserts as critical.

## Cause

Status predicts whether a record of the last refused size would be refused now, so that the problem shows without traffic. Only the admission of an equally large record cleared that size.

## Fix

Any admitted record clears it once nothing has been refused for 5 s, which is five retry delays. Without traffic the prediction stays, and ends with the backlog.

`TestRefusalOfALargeBatchEndsAsAProblemWhileSmallOnesSucceed` failed before the fix, which has no cost.
