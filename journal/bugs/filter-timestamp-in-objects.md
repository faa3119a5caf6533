# Equality of objects or computed names compared declared timestamps as text

**Found by** an independent test of filters (model-run), while it checked the [fix for literals](filter-timestamp-in-map-literal.md).

**Symptom.** With `a.t` and `b.t` declared as timestamps, `attributes.a == attributes.b` and `attributes.a[name] == attributes.b[name]` were false for one instant in two formats.
A delete by filter with `!=` removed such a row.

**Cause.** The gateway [binds a filter](../declared-type-binding.md) by putting operands inside `timestamp()`. No operand of these forms is a time, or is known to be one before a row is read.

**Options.** Only the last was built.

| Option | Assessment |
|---|---|
| Expand the comparison by field | Covers neither computed names nor loop variables, and multiplies the text |
| Refuse these forms | Breaks filters that are right because their times have one format |
| Store one format | Text functions, `group_by` and export promise the stored text, and existing rows would keep theirs |
| **Send the paths of the timestamps with the filter** | The value itself carries its type through any expression. The paths are in the text, so the caches of compiled filters need no other key |

**Fix.** Where the check of declarations cannot decide an equality, the gateway sends `_declared_timestamps(["a.t", "b.t"], FILTER)`. The interpreter reads those attributes as values that hold both the instant and the text.
`==`, `!=` and `in` use the instant, and every other function gets the text, as before. Direct tests, selectors and all other filters are unchanged.

Query nodes know that function from feature version 4, so filters keep the old answer until an upgrade completes. A condition is evaluated only on its gateway, and the log holds the resulting rows,
so conditions need no gate and no replay changes. No stored format changes.

**Cost.** An affected filter takes 4.4-4.8 µs instead of 3.3-4.0 µs on a row with two timestamps (three alternating runs on a shared machine), and one of about 1,500 interpreted tests compiles in 1.4-1.5 times the time.
The paths count against the limit of 2 MiB, and the call takes one level of the parser's depth: an independent test (model-run) found that such a filter with 250 nested parentheses, or a sum of 244 terms, is now invalid.
A scan that spans the end of an upgrade compares text on its earlier pages. A request to a collection without declarations can also call that function, which was an error before.

**Tests.** `TestDeclaredTimestampsInObjectsAndComputedNamesAreEqualAsInstants` and, on a cluster, `TestObjectsWithDeclaredTimestampsAreEqualAsInstants`.
`TestEqualityIsIndependentOfTheFormatsOfDeclaredTimestamps` generates equalities through lists, maps, choices and loops, and `TestTimestampPathsChangeNoResultIfTimesHaveOneFormat` checks the other functions. Both passed 40,000 cases.
