# Attribute filters

A filter runs before top-k, so a selective one runs on nearly every row, and a 64-dimension distance takes only 10 to 30 ns.

## Options

`BenchmarkMatch`, one row with five attributes, single runs on a shared, loaded machine, ns a row:

| Filter | cel-go on a decoded Struct (43-58 allocations) | Closures over the encoded bytes | The same, with one-byte headers parsed inline |
|---|---|---|---|
| Equality, second field | 4,339 | 58 | 36 |
| Range, fifth field | 3,944 | 102 | 60 |
| Attribute in a literal list | 4,878 | 65 | 46 |
| Literal in a list attribute | 6,727 | 131 | 95 |
| Three terms | 5,989 | 230 | 132 |

We use the last. It still costs more than a 64-dimension distance: a filter that almost no row passes must be evaluated on all of
them, and only attribute columns or a cached bitmap for each segment would change that. attribute-index.md describes the columns.

A subexpression has four outcomes: false, true, error and undecided. Error is separate from false because `!(attributes.a == 1)`
must not match a row without `a`. Undecided marks a term that only cel-go evaluates, so `attributes.safe && attributes.title.matches("x")`
pays for cel-go only on safe rows. A property test compares random expressions with an unmodified cel-go.
attribute-values.md and filter-compilation.md describe later changes.

## Limits

- A row over the cost limit fails the search. Treating it as no match would silently drop a result.
- We did not use the static cost estimate: it must assume lists of 16,000 elements and strings of 16 KiB at once.
- `cel.MemoryLimit` guards against `.map(x, x + x)` chains. It first rejected a plain `exists` over a valid 16,000-element list.
  Wrong guess: that the limit was too low; raising it eightfold changed nothing. The size calculator reports infinity after
  visiting 10,000 elements, so its traversal limit has to be raised.
- `attributes.width * 2` is an error on every row in CEL, because numbers are doubles. That would be an empty result with no
  explanation, so it is rejected at compile time.
