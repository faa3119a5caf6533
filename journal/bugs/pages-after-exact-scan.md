# Pages that lost the shared plan

**Found by** an independent test of searches (model-run). On three query nodes, with a `contains` filter that passes 0.5%, 5 or 6 of 50 queries repeated a hit in seven pages.

**Cause.** When a later stage became an exact scan on the planning node, its response had no plan. The other nodes then used their own stopping rules for the earlier stages too.

**Fix.** Such filters [no longer cause an exact scan](pages-signature-columns.md). Where near-duplicates still do, the response keeps the plan of the finished stages, and marks
the others as exact. An older node reads the mark as all lists without a bound.

**Tests.** `TestPagesOfASelectiveFilterAreTheSameWithoutSignatures` fails without the fixes. The marked plan has only unit tests:
`TestPlanKeepsTheStagesBeforeAnExactScan` and `TestExactScanCompletesTheStagesOfTheLists`. The original case now has 0 of 50.

**Cost.** All nodes scan exactly for a stage for which the planning node does.
