# Integer arithmetic on a computed attribute matched nothing

**Found by** an independent test of filters (model-run).

**Symptom.** `(has(attributes.x) ? attributes.x : 0) + 1 == 2`, `attributes.x + 1u == 2u` and `attributes.a % attributes.b == 3` were accepted, and matched no row.

**Cause.** An attribute is a double in arithmetic, and CEL has no operator for a double and an integer. The [check that refuses this](filter-silent-mismatches.md) followed only paths, loops over paths, and `int` operands.

**Fix.** It now refuses `%`, and arithmetic with an `int` or `uint`, on any operand that an attribute can reach without a conversion.
The first version took every untyped operand that mentions a variable. An independent test (model-run) showed that this refused arithmetic on literal tables that an attribute only indexes.
Computing such operations as doubles was rejected: query nodes of an earlier release would still match nothing, and `/` would have two meanings.

**Test.** `TestIntegerArithmeticOnDerivedAttributeIsRefused`. It has three cases of `TestDeclarationsAreChecked`, which only declarations used to refuse.

**Cost.** Such arithmetic on attributes that all exceed 2^53 worked, and now needs `int()` too.
