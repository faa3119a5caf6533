# Each dotted name halved the limits of a filter

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** In a declared collection, `attributes["camera.make"] == "x" && attributes.id in [33,000 IDs]` exceeded the token limit.

**Cause.** Binding wrote the whole expression twice for each dotted name, once for each stored form, and the limits applied to the result.

**Fix.** From feature version 3 on, a path reads a top-level dotted name too, so the name is simply replaced by its path.
From version 4 on, a dotted name inside an object, such as `attributes.a["b.c"]`, is replaced by one subscript that reads either stored form, `_declared_name("b.c")`. Its selector is the union of both columns.
Beside older query nodes, and for a second dotted name in one path, only the operands of the outermost `&&` or `||` from its first to its last use double.

**Failed attempts.** Doubling each operand by itself was built and removed, because a chain of `==` then no longer counts as one test. A conditional in place of the name would need the interpreter, whose limits are lower.
The mark of such a name is not UTF-8, so it has to be removed before cel-go's type checker.

**Cost.** Each use adds three tokens. A request can also call that function, which was an error before.

**Tests.** `TestDottedNamesDoNotReduceTheLimits`, `TestNestedDottedNameDoesNotReduceTheLimits`, `TestNestedDottedNameDoesNotReduceTheLimitsOfItsOwnTest`. `TestDeclaredNameEqualsItsExpansion` compares both bindings on nine rows.
