# A JSON document lost the deeper of two lists of rows

**Found by** an independent test of the clients and connectors (model-run).

**Symptom.** `{"splits": {"train": [...]}, "queries": [...]}` imported 10 of 1,010 rows without a notice. The other order was refused.

**Cause.** The outermost list is selected, and the tokens before it were skipped unchecked.

**Fix.** Those tokens get the same check as the ones after the list.

**Test.** `TestInvalidDocumentIsAnError`. **Cost.** None.
