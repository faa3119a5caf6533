# Working codes were dropped without a successor

**Found by** an independent model-run review. A node without memory for a second copy lost the codes of an attribute every 30 minutes. A new codebook also began to serve before it had any.

**Cause.** The maintenance ignored the result of the replacement, and the switch of codebooks looked only at the rows.

**Fix.** A column stays until its successor covers the same shards, and a failed replacement is repeated after 10 s. A new codebook first tries once to open the codes that searches have used in the last minute.

**Tests.** `TestCodesOutlastAFailedReplacement` and `TestNewCodebookServesOnlyWithTheCodesThatSearchesUse`.

**Cost.** A retraining ends later, by a pass over the lists and a pause for each of up to four attributes. If memory is too short for both sets of codes, the new codebook still starts without them.
