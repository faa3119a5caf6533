# Each dotted name halved the limits of a filter

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** In a declared collection, `attributes["camera.make"] == "x" && attributes.id in [33,000 IDs]` exceeded the token limit.

**Cause.** Binding wrote the whole expression twice for each dotted name, once for each stored form, and the limits applied to the result.

**Fix.** From feature version 3 on, a path reads a top-level dotted name too, so the name is simply replaced by its path.
Beside older query nodes, and for a dotted name inside an object, such as `attributes.a["b.c"]`, only the operands of the outermost `&&` or `||` from its first to its last use now double.

**Tests.** `TestDottedNamesDoNotReduceTheLimits`, `TestNestedDottedNameDoesNotReduceTheLimits`.

**Open.** Those operands still count twice: `TestNestedDottedNameDoesNotReduceTheLimitsOfItsOwnTest`. `attributes.a.b.c` has the full limits, and reads every row written from feature version 3 on.
Doubling each operand by itself was built and removed, because a chain of `==` then no longer counts as one test. A conditional in place of the name would need the interpreter, whose limits are lower.
