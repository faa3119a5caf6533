# A search with an unmet `max_distance` ended two query nodes

**Found by** an independent model-run test, on 500,000 unclustered rows. One indexed search whose `max_distance` excluded every row ended a query node with `index out of range [-1]`,
and the gateway's retry ended its mirror. The recall meter did the same by itself, because it repeats a sample at a higher target.

**Cause.** Before a scan of over 262,144 entries, `retainPossibleHits` rescores the best matches and reads the distance of the last hit. With `max_distance` there can be none.
The size was a constant, and the largest test had 30,000 rows, so the function's body never ran in a test.

**Fix.** Without a hit, the bound is `max_distance`. The size is a field of the searcher, which tests lower. [A panic is now contained](../read-panics.md) as well.

A first attempt derived the size from the block limit that tests already lowered. The model test then found that a lowered limit changed results: the extra rescoring
tightens the stopping rule, whereas dropping blocks must change nothing. They are two settings.

**Tests.** `TestSearchesMatchTheModelWhileExtensionsChange` panicked once it drew bounds below the nearest row. `TestRandomValidSearches` draws the metric, the shape of the data, `top_k`, the target, filters,
groups, bounds and plans. It also passed with `-random-search-rows 600000 -random-searches 120 -random-search-seed 7`, in 14 minutes, and found no further panic.

**Cost.** None.
