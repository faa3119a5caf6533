# Python writes failed without the outcomes of their rows

**Found by** independent tests of the clients (model-run).

**Symptom.** Closing a client during a large insert raised gRPC's `ValueError`, although some rows were stored. An exception while a later request was converted, or an argument that protobuf cannot encode, also passed through unchanged, and `condition=False` meant no condition.

**Cause.** Only a `VeclogError` got the row lists.

**Fix.** A closed channel raises a `VeclogError`. It counts as unsent only from the request itself: the same error from a health probe says nothing about the call in flight. Conversion errors become `InvalidArgumentError`.

**Tests.** `test_close_during_write_reports_the_outcome_of_each_row`, `test_exception_in_a_later_conversion_reports_the_written_rows` and `test_argument_that_cannot_be_encoded_is_invalid`.

**Cost.** None.
