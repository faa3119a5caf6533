# A first filter, or one on absent attributes, refused other searches

**Found by** an independent model-run test. One filter on 20 absent attributes refused 29-52% of all searches for 20 s. The first filters on an attribute refused 15-24% of the others.

**Cause, fix and cost.** Term builds preceded every read, and the searches that waited for them filled the gateway's gate. [Both now yield](../build-priority.md), and no other search failed. Under load, a build took about twice as long.

**Tests.** `TestBuildYieldsToCheapReadsAndStillAdvances`, `TestOnlyFlushesAndTheirMergesTakeTheCoresOfCheapReads`, `TestSearchesThatLackTermsAreRefusedBeforeOthers` and `TestSearchesDoNotAccumulateBehindABuild`.
