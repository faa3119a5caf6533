# A recall suite for the searches that a marketplace sends

## The problem

Every benchmark reported a recall of 0.96, and users' scripts found 0.5 to 0.8. The benchmarks' vectors were four smooth, overlapping topics,
their filters were independent of the vectors or followed one principal component, and nothing was grouped or nearly duplicated. On a collection that several
generators shared, each also knew only its own rows.

## Decisions

| Question | Choice | Why |
|---|---|---|
| True neighbors | The suite computes them: float32 dot products select candidates, and float64 orders them | The server's exact search would share its faults. Float32 alone cannot order photos 0.02 apart: their dot products differ by about 1e-6, which is its rounding error |
| Ties | A true neighbor is found if a hit has its distance, and each hit counts once | Counting every hit up to the last true distance accepts the wrong photo of the right group |
| A category for any vectors | The leaves of a random projection tree with equal shares | It needs seven dot products a row, where the nearest of 100 centers needs 100, and a selectivity is then a number of leaves. Its borders cut through clusters, so it is milder than the `clustered` set's categories |
| `measured_recall` of one cell | Before each cell the suite raises the index's target by one float64 step, which restarts the measurement | Otherwise a cell would have to send searches until the window had turned over, about a minute each |
| Starting generators together | Rows in a second collection, each listing the random IDs that its writer has read | A count of arrivals is fooled by the rows of an earlier run, and a time needs the preload's length |
| Recall of a shared collection | The cluster's exact answers, after the load | A generator does not know the others' writes. These answers are not independent, so the figure has its own name |

A wrong guess: the manual told each generator to use its own `--seed`. The seed also selects the topics, so generators searched each
other's rows with queries from another distribution. `--part` now varies only the schedule.

## 0daf24f

200,000 rows, four query nodes, 500 queries a cell. 39 of 98 cells missed 0.95 or had 1% of their queries below 0.5, and `measured_recall` was
over 0.02 off in 61. Real text embeddings passed every held-out cell, and failed only among fresh near-duplicates.
