# Partition columns lost their pandas types

**Found by** an independent test of the connectors (model-run).

**Symptom.** The zip code `"10115"` of a `large_string` or categorical column became a number, and a duration of 15 s became 15000000.

**Cause.** Only three names of string types were taken from pandas' metadata. Decimals differed from the unpartitioned file for the same reason.

**Fix.** Those types are converted as in a file. For a categorical column pandas records only the type of the codes, so `"10115"` and `10115` write the same directory and metadata. Import refuses that case, unless the collection declares or stores the type.

**Test.** `TestPartitionHasTheTypeThatPandasRecords`.

**Cost.** The first import of a dataset with numeric categorical partitions needs a declaration or a conversion. That refusal stays, because either guess stores a wrong type silently. The first version of the fix also [mixed types](import-mixed-pandas-partition.md).
