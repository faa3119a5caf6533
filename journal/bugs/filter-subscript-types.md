# Conversions of a nested subscript matched nothing

**Found by** an independent test of filters (model-run). d25c06e has it too.

**Symptom.** `int(attributes.exif["iso"]) % 2 == 0` matched no row, in searches, conditions and deletes by filter, while `.iso` matched half. `attributes.o["x"] + attributes.o["y"] > 3.0` was refused.

**Cause.** cel-go's checker gives `dyn["name"]` a free type variable, which the next call binds to its first overload. `attributes.l + [0]` likewise became `list(int)`.
The interpreter then used that overload, and its failure on a double counted as no match.

**Fix.** Such subscripts and concatenations get the type `dyn`. Dispatching only the conversions on the runtime type would have left the refusals.
A concatenation is known only after a first check, so a use that does not suit its literal elements is still refused, as in standard CEL.

**Test.** `TestResultDoesNotDependOnHowAValueIsSelected`.

**Cost.** A filter that concatenates a stored list is checked twice. Not timed.
