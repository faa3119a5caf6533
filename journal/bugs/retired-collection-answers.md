# A retired collection answered as if it were current

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** Later pages of a scan, a second alias and the alias that a misspelled `--switch-alias` left behind read the retired rows. A standby's mirror kept reading them at a reported lag of 0.1 s.

**Cause.** Only writes were refused. A switch moved one alias, and a read with `expected_id` or a cursor stayed on an earlier target.

**Fix.** A switch moves all aliases of its source, and refuses a new alias if the source has any. A retired collection refuses reads through an alias. Its change feed delivers the last changes and then fails. The mirror reads without `expected_id`, checks the collection of each page, and continues with the successor.

The collection's own name still reads its last rows, for a comparison or an export, unless the collection had no alias and moved to another cluster. A gateway that is cut off from the meta nodes [learns of the retirement from the logs](partitioned-gateway-reads-retired.md).

**Cost.** A scan that a switch interrupts must start again. A source can have at most 48 aliases during a switch.

**Test.** `TestSwitchMovesEveryAliasAndEndsTheReadsOfItsSource` and `TestStandbyFollowsOnlyTheSuccessorOfItsSource`.
