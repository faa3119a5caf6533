# Status omits versions that cannot be erased

**Found by** a model-run review of this journal and the docs, by reasoning.

**Symptom.** If the bucket refuses the requests that erase versions, each node logs one warning, and status lists no problem.

**Cause.** The store does not report the refusal to its node.

**Fix.** The store reports the result of each erasure, and the status warns while a flush node's latest one was refused.

**Cost.** A bucket whose policy keeps versions on purpose has a lasting warning. After a restart the warning returns with the node's next deletion.

**Test.** `TestStatusReportsVersionsThatCannotBeErased`.
