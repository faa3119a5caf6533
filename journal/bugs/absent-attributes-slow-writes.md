# Filters on absent attributes slow all writes for a week

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** Filters on attributes that no row has create columns for a week. 64 of them cost a query node 20 times the CPU time for each written row, and leave no column for other attributes.

**Cause,** by reading. `useColumn` creates a column for any name, and `ExtractTerms` stores a term for every row without the attribute. No call removes a column.

**Test.** `TestFiltersOnAbsentAttributesLeaveAColumnForAPresentOne`, expected to fail. It shows the lack of a column, and measures no CPU time.
