# Import ignored the types that Spark and fastparquet record, and read the files of other tools as data

**Found by** an independent test of imports (model-run), with files of the real writers. All were in d25c06e too, and each import reported success.

| Writer | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| Spark | An interval of 90 s became 90000000, and one of 3 months 3 | Only Spark's schema in the footer has the type | Seconds; months are refused | `TestSparkIntervalIsSeconds` |
| Spark, legacy calendar | Dates before 1582-10-15 were shifted | They count Julian days, which only a key in the footer or Spark's version shows | Refused | `TestJulianDateOfSparkIsRefused` |
| Spark, legacy lists | `[[1,2]]` became `[{"array":[1,2]}]` | arrow-go takes a repeated list group named `array` for a struct | The schema gets the three-level layout, with the same levels | `TestNestedListInTheLegacyLayoutIsAList` |
| fastparquet | The text partition `zip=10115` became a number, and a duration a time of day | It has its own `partition_columns`, and stores durations as times | Both take their pandas types | `TestFastparquetColumnsHaveTheirPandasTypes` |
| Dask | Every row gained `__null_dask_index__` | Only pandas' name for an unnamed index was known | Ignored | `TestUnnamedDaskIndexIsIgnored` |
| Hugging Face | The results of an earlier `map` were imported too | They are `cache-*.arrow` files in the dataset's directory | Skipped beside `dataset_info.json`, with a notice | `TestHuggingFaceCacheFileIsSkipped` |

The same test then found faults in the first fix:

- It trusted Spark's metadata in a file that PyArrow had rewritten, and so took whole seconds for microseconds, which d25c06e had read correctly. An unchanged rewrite has the same footer, so such integers are now refused.
- It skipped cache files within each input, and so not after a shell's pattern.
- The legacy mode also shifts times before 1900 by a zone's local mean time. Those are refused unless the file records UTC.

A comparison with d25c06e (model-run) found faults in the second:

- It skipped a cache file that the user had named, if any other input existed. One is now skipped only if its own input has another Arrow file of that directory. If another input has that file, import cannot tell the user's choice
  from a shell's pattern, and refuses (`TestSelectedCacheFileIsReadBesideOtherInputs`).
- With `has_nulls=False`, fastparquet stores NaT as the smallest 64-bit integer, which became a duration of -9223372036854.775 s and, in d25c06e too, a time in 1677. That value is now absent (`TestNotATimeIsAbsent`).
- It refused a `timestamp_ntz` before 1900, and such times in the zone `GMT`, which Spark does not shift.

The next comparison found two remaining cases of NaT. INT96 has its own decoder, which still returned the time in 1677 (`TestNotATimeInInt96IsAbsent`).
An absent map key became the name `<nil>`, and is now refused, because omitting it would lose its value (`TestAbsentMapKeyIsRefused`).

**Limits.** The test of the legacy calendar writes Spark's footer keys itself. A list of maps in the legacy layout is refused by the library.

**Cost.** Rows that were imported from such files must be imported again. A numeric categorical partition of fastparquet is now refused, as one of PyArrow is.
