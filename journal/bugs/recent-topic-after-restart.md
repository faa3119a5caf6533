# A recent topic got no extension after a restart

**Found by** a reading of the drift detector (model-run), and reproduced in process.

**Symptom.** A new leader trained no extension for a topic that had arrived just before, if that had under 3% of the rows. Its searches kept their recall, but stayed slow until more such rows arrived.

**Cause.** The first check covers all stored rows at once, and 3% of those may be outliers. A running detector forgets that allowance whenever its sum reaches 0.

**Fix.** The first check also samples the newest eighth of the rows, the newest 64th and so on, and starts from the greatest excess.

**Cost.** That check encodes 4,096 more rows for each factor of 8 in the node's rows beyond 4,096. A small topic that many usual rows have followed is still missed.

**Test.** `TestFirstDriftCheckFindsARecentTopicAmongManyUsualRows`.
