# A pandas period in a struct or list was imported as a number

**Found by** an independent test's reading of the code (model-run), and reproduced with PyArrow's Parquet and Arrow files.

**Cause.** Only top-level fields were checked. For Parquet, the library also keeps a nested field's extension name only in the stored Arrow schema.

**Fix.** All fields of both schemas are checked.

**Test.** `test_value_that_would_change_is_refused`.
