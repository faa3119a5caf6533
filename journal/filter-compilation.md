# Compiling filters quickly, and bounding their cost

Filters whose constants change with every search never hit the cache, and the gateway and every query node each compiled them in full.
One case-insensitive regular expression took 18 s of CPU, which no deadline interrupted.

## Compilation

Process CPU time with 2 processors, three alternating runs, on a shared machine with a load average of 60:

| Filter | ANTLR parser, type checker, program | Pratt parser; the rest only if interpreted |
|---|---|---|
| Equality | 78, 79, 79 µs | 8.4, 6.8, 5.3 µs |
| Range | 59, 82, 89 µs | 6.7, 5.7, 4.0 µs |
| Three tests | 196, 218, 222 µs | 16, 15, 12 µs |
| Interpreted | 94, 93, 123 µs | 65, 66, 61 µs |
| 400 UUIDs | 6.3, 6.6, 7.2 ms | 0.9, 0.9, 1.0 ms |
| 10,000 UUIDs | Refused | 21, 24, 24 ms |

The interpreted row is about the gain of the parser alone; the rest is from skipping the checker and the program.
cel-go has the Pratt parser, but `cel.Env` cannot select it. 122,000 fuzzed inputs showed no expression that only ANTLR accepts or that the two read differently.

The first idea was a cache keyed by the expression without its constants. It needs a second lexer that must agree with cel-go's, to save at most
16 ms of CPU a second on a node at 1,000 searches/s. We did not build it. The parser takes 59% of the time for 10,000 IDs, so that would be its use.

The cost: a direct test of one row went from 21-27 to 22-32 ns for an equality and from 39-45 to 47-64 ns for a range, with paths and exact numbers.
The interpreter went from 5.6-6.9 to 2.4-3.2 µs, because it no longer builds a `Struct`.

## Expensive filters

We ran 83 hostile filters on three 16 KiB rows. After the fix for case folding, these were still slow (CPU time):

| Filter | Before | Cause | Now |
|---|---|---|---|
| `(?i)` and 2,000 wide ranges | 18 s, as reported | `regexp/syntax` folds each code point, so a limit on the parsed pattern is too late | Refused in under 1 ms, by an estimate from the text |
| 240 names of 4 KB in one path | 7.2 s | The checker builds every qualified prefix | Refused |
| 8,000 literals in a loop | 6.3 s a row | Literals cost nothing in cel-go's model | Each iteration pays for them |
| `map` over 16,000 elements | 0.65 s a row | The memory tracker measures the result after each iteration | 0.12 s; appending pays for it |
| Two alternatives with 5,000 equal steps | 0.46 s | Factoring their prefix is quadratic | Refused |

cel-go also charges 1 for a call whose overload depends on an attribute's type, such as `in`, and charges a regular expression by its text, after it has run.
Our estimator charges for the data read, and a match that would exceed the limit does not start. The worst that remain are 0.33 s to compile (8,000 undeclared names in 2 MB)
and 0.24 s for one row (1,400 scans of a list). A timeout for each row would bound every case at once, but would fail valid filters on a loaded node.

## Summaries

An approximate index keeps 64 bits for each row and filtered attribute. A range uses a prefix of the term. With the prefix alone, `rating < 2` would keep
every row with rating 2, so the last bit says whether anything was cut off. Equality uses a hash, and a list a Bloom filter in the same column.
`BenchmarkSummaryFilter` takes 0.8 to 1.2 ns a row for one equality or range on that machine, and 8 ns for a `not in` that excludes 90% of the rows.

## Current limits

A node compiles new filters above 16 KiB on a quarter of its cores (one to eight), and smaller interpreted ones on as many.
Of the latter, those up to 256 bytes, those up to 2 KiB and the others wait in separate queues, which are served in rotation.
For each of those cores, a gateway queues 4 MiB of expressions in each queue, and refuses the excess with a retryable error. Other filters, and recently used ones, do not wait.

Case-insensitive ranges in `matches` patterns may cover about 500,000 code points. A loop uses the term index for up to 256 constants.
A difference of two large integers is rounded only after the subtraction, and `string()` writes a number as JSON does.
