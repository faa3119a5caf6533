# White space made compilation quadratic

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** A valid filter with 1.6 million line feeds kept a core busy long after its deadline. With 20,000 dates, 500,000 line feeds took 15 s of CPU, and as many spaces inside a path took 29 s.

**Cause.** cel-go scans the line offsets for the location of every node. Binding scanned the white space of a path again for every constant of its list.

**Fix.** The parser sees one line, and only the reported error is converted to a line and column. Binding remembers each conversion. Parsing still cannot be canceled once it runs.

**Test.** `TestWhiteSpaceDoesNotMultiplyCompilationTime`; `TestErrorsHaveLineAndColumn` keeps the locations.
