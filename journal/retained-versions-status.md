# Status omits versions that cannot be erased

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** If the bucket refuses the requests that erase versions, each node logs one warning, and status lists no problem.

**Cause.** The store does not report the refusal to its node.

**Fix.** Not attempted.

**Test.** `TestStatusReportsVersionsThatCannotBeErased`, an expected failure.
