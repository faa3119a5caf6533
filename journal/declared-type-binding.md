# Binding declared types

## Problem

Declarations were checked for names and comparisons only. A declared timestamp stayed text, so a delete by `expires < "2027-2-1"` also removed
December's row, and `.getFullYear()` failed on every row, which is no match. An update of `rights.licence` stored that name beside the nested value.

## Filters

| Option | Outcome |
|---|---|
| Give query nodes the schema | Every cache of compiled filters would need it in its key, and a rolling upgrade would have two meanings |
| Refuse every use of a timestamp as text | Breaks `taken == "2024-03-01"`, which worked for equal text |
| The gateway adds `timestamp(...)` to the text, and refuses what it cannot convert | Chosen. Query nodes of any release evaluate the result |

A list of special cases had missed most functions. Each call is now resolved against cel-go's own overloads, with the types that values have in
evaluation. That found more filters that matched nothing: `%` of two integer attributes, `a * b + 1`, arithmetic on a loop variable,
`timestamp()` of a number, and an ordering of lists.

A prefix such as `taken >= "2024"` is refused on a declared timestamp. It compares text, which is wrong for offsets and for `20240101`.

## Dotted names

With declarations a dotted name is a path, and an insert is normalized to it. `attributes["a.b"]` is refused rather than translated, because rows of an earlier
release can hold that literal name, and a translation would skip them without a word. Without declarations, a literal dotted name is valid data, so
`set` follows a path only into an object that the row has.

## Partition columns

No rule on the text alone serves both `month=01` and `zip=01234`, and the sibling directories change between imports. Import therefore asks the collection:
the declared type, or the type in one stored row. Two concurrent first imports can infer different types, so each looks for another type after its last write, and the later one fails.

## Rows with a literal dotted name

Release 0daf24f stored `"camera.make"` under that name, where only `attributes["camera.make"]` found it. Refusing that form left no filter for those rows.
The gateway now expands it to one alternative for rows with the whole name and one for nested rows, which keeps the direct evaluation and the indexes.
The text doubles with each distinct name, so a filter may have four. A fallback in every path lookup would also cover `attributes.camera.make`, but would change
the evaluator, the attribute index and the summaries, and the meaning of filters on collections without declarations.

We then made that change too, because a takedown by `attributes.camera.make` still missed those rows. The literal name has precedence, as in updates and `group_by`:
an update of 0daf24f stored the newer value under it.

## Declared timestamps in filters

Any declared attribute may be absent, and a dotted name is always stored as a path. Filters read a `timestamp` as an instant, so `.getFullYear()` and `+ duration("24h")` work,
and a constant such as `"2027"` is invalid. Equality also compares it as an instant inside an object or a list, and behind a computed name.
Text functions and `group_by` read its stored text. To test a computed name such as `attributes[name]` for equality with a time literal, put it inside `timestamp()` or `string()`.
The same holds for a choice between a timestamp and another type, such as `[attributes.taken, 1][i]`. Arithmetic on times and methods such as `.getDate()` need either inside `timestamp()`.
