# An update changed a name that its path does not read

**Found by** an independent test of search (model-run), on d25c06e.

**Symptom.** With `{"a": {"b": {}, "b.x": 1}}` stored, an update of `a.b.x` changed `a["b.x"]`, which the filter `attributes.a.b.x` does not read.

**Cause.** `setPath` preferred a dotted name at every level, but `Lookup` does so only at the top level.

**Fix.** Below the top level, an existing object on the path wins. Without such an object, the update still changes the dotted name, because no other name can address it.

**Test.** `TestUpdateChangesTheNestedPathThatLookupReads`.
