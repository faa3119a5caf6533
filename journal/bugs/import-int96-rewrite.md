# The conversion command of import changed remote INT96 times

**Found by** an independent test of imports (model-run), from the code. After the suggested rewrite with PyArrow, 9999-12-31 was imported as 1816-03-29.

**Cause.** PyArrow reads INT96 as 64-bit nanoseconds, which wrap around without an error.

**Fix.** For a file with INT96, the command reads microseconds.

**Test.** `test_conversion_command_preserves_a_remote_int96_time` runs the printed command, and failed before the fix.

**Cost.** That command truncates nanoseconds. The error says so, and names the years for which `'ns'` is correct.
