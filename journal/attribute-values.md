# Exact integers, nested values and times

Filters gave wrong rows without an error: `2^53 == 2^53 + 1` was true, and `07:00-08:00` sorted before `12:00Z`. Nulls, number lists,
nested objects and 64-bit IDs were refused. The options below were compared by reasoning; only the chosen ones were built.

## Large integers in protobuf

| Option | Why not |
|---|---|
| A typed value message in place of `Struct` | Two complete models for good, and older clients read nothing |
| The row as JSON text in a second field | A client that reads a row, edits `attributes` and writes it back sends two versions that disagree |
| A list of (path, integer) | One long name above 1,000 integers repeats 1,000 times |
| The stored bytes | Every language needs our codec |
| **A second `Struct` with only the large integers, as decimal strings** | |

An older client still reads a number, and keeps the digits through a read and a write, as an unknown field. The gateway refuses digits that do not round to their double.

In JSON, a double of 2^60 printed as `1152921504606847000`. That now denotes another number, so such doubles get an exponent. Those whose digits
are exact, such as 1e18, print as before.

## Stored format

A header has two bits for the kind, all in use. Three bits would need a second parser for the old rows, and would halve the payloads with a one-byte
header. New kinds hide in the payload of a boolean instead. A row that format 1 can hold keeps its bytes, so its retry hash is the same on both builds.

## Numbers

A number compares as (nearest double, remainder). Rounding is monotonic, so the pair orders doubles, int64 and uint64 exactly, is a map key, and adds two bytes
to an index term only from 2^53 on. cel-go converts the integer to a double, so the interpreter's comparisons are replaced too.

## Times

A stored time type would not fix the rows that exist, so a time stays text and is parsed when it is compared: 134-166 ns a row, against 34-39 ns for the wrong
answer. The attribute index pays that once. Such comparisons are not one total order, because a time compares with other text as text. The index therefore
has three kinds of term: other text, times as text, and times as instants. A range is a range in the first and one in the second or third.

## What the property tests found

Against an unmodified cel-go: we made `NaN >= x` an error, after reading `Double.Compare`. The operator returns false before it calls that method, which differs under `!`.
