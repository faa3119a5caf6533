# A second `--set` discarded the first

**Found by** an independent test of clients and connectors (model-run), on d25c06e.

**Symptom.** `veclog update --set A --set B` succeeded and wrote only B. `veclog delete KEY --condition ""`, as from an unset variable, deleted unconditionally.

**Cause.** pflag keeps the last value of a string flag, also of `--filter` and `--condition`. The API takes an empty condition for none.

**Fix.** The flags that select rows or hold their content refuse a second value, and `--condition` refuses an empty one. Other flags can still be overridden, which wrapper scripts rely on.

**Test.** `TestDiscardedFlagValuesAreRefused`.
