# Writes held memory that their reservations omitted

**Found by** reading the code (model-run), and reproduced in a test.

**Cause.** Vectors that are converted to the collection's type take up to twice their size in the request, and were not counted. A conditional write moved to its own class with the size of its decoded form,
which omits null attributes, although it still refers to its whole body.

**Fix.** A write reserves its converted vectors before it builds them, and keeps at least its reserved size when it changes its class.

**Cost.** Fewer such writes fit into `--max-in-flight-bytes`.

**Test.** `TestReservationCoversConvertedVectorsAndNulls`.
