# One deeply nested row failed interpreted filters

**Found by** the new test of [subscripts](filter-subscript-types.md).

**Symptom.** If one row had attributes of five or more levels, an interpreted filter on any nested path, such as `int(attributes.exif.iso) == 200`, failed with "exceeds the memory limit".

**Cause.** cel-go's memory tracker counts a value of over five levels as infinitely large, and the lookup of a path passes it all attributes of the row.

**Fix.** The tracker's depth now covers the 24 levels of a row, and the containers that an expression can add.

**Test.** `TestInterpreterReadsRowsOfEveryDepth`.
