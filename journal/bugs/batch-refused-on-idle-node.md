# One batch search on an idle query node was refused

**Found by** an independent model-run test of the [read budget](../read-memory-budget.md). No release had the bug.

**Symptom.** On a query node of 512 MiB with 500,000 rows and no other load, a batch of 64 hybrid searches, or of 64 with `top_k` 1000, got 429. So did each retry.

**Cause.** The gateway runs up to 64 searches of a batch at once, and one refusal failed the call. The query node takes them for independent reads, and admits only one beyond its budget.

**Fix.** A worker whose search the query nodes refuse returns it to the queue and exits. Searches that remain when all workers have exited run in a further round, 20 ms later and with a quarter of the workers.
Only the refusal of a search that runs alone fails the batch. The budget's refusals now count in `veclog_query_refused_reads_total`, so that metric can rise while every batch succeeds.

**Cost.** A batch repeats at most 84 searches, and continues with fewer workers. An overloaded node's refusal reaches the caller up to three rounds later. The five batches of the case took 0.2 to 0.5 s each, at a peak of 217 MiB.

**Test.** `TestBatchIsRefusedOnlyIfASingleSearchIs`, and `TestLookupsOfEveryKindOfReadAreChargedToTheBudget` for the metric.
