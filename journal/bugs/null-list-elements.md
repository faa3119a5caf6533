# A list lost its null elements

**Symptom.** `[1, null, 3]` was stored as `[1, 3]`, without an error. Every later element had another index, so two parallel lists no longer matched.

**Cause.** "Null means absent" was applied to list elements as well as to fields, in four places: the encoder, the conversion of Go values, the JSON decoder and the Python client.

| Option | Result |
|---|---|
| Refuse a null element | Parquet lists with missing values could not be imported |
| A placeholder of an existing kind, such as an empty object | It would equal a real value |
| **A new kind, of two bytes** | Chosen. A row without a null element keeps its bytes |

A node of 362a797c refuses to return the new kind, and its filters read it as an empty object. A gateway therefore refuses such a write below feature version 5.
`veclog restore --from` requires that version too, because a backup does not record which kinds its rows use. The Python client of 362a797c decodes a null element as `[]`, which is an upgrade step.

**Filters.** Attribute indexes and signatures needed no change: a null element gets the term of a nested container, which no selector looks up.
The property tests that compare them, and the direct tests, with the interpreter and with standard CEL now draw lists with nulls. Two cases did need a change:

- For a declared `list<timestamp>`, an equality put the element inside `timestamp()`, which is an error for null. `dates.all(d, d != "2027-01-01")` would then have skipped the row.
  The binding now converts the other operand if that is certain to be a time, and otherwise uses a conversion that keeps null.
- `string()` of a null element returned `"null"`, and is now an error as in standard CEL.

**Tests.** `TestNullElementsKeepTheirIndexes`, `TestNullElementOfDeclaredTimestampsEqualsNoTime` and `TestNullListElementsAreRefusedUntilTheUpgradeCompletes`. Each insert of the audit now writes such a list, except during an upgrade.
