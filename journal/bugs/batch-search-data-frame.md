# batch_search searched for the columns of a data frame

**Found by** an independent test of the clients (model-run), on d25c06e.

**Symptom.** A square Polars frame gave other hits than its rows, without an error. A pandas frame was refused.

**Cause and fix.** Frames iterate over their columns. The client now converts one to a matrix first, as `insert` does.

**Test.** `test_batch_search_reads_the_rows_of_a_data_frame`.
