# One long `group_by` stopped the searches of other collections

**Found by** an independent test of limits and access control (model-run), on d25c06e.

**Symptom.** After one search whose `group_by` was 16,384 dots, searches of another collection were unanswered for 25 s.

**Cause.** The build of its signature column split the path again for every row, and yields only every 16,384 rows.

**Fix.** A name of more than 24 parts is no longer read as a path. The gateway does not refuse it, because a row can have that literal name. The lookup of a column also skips a row that is smaller than the name, which alone ended the observed stall but does not cover large rows.

**Test.** `TestGroupNameDeeperThanAnyRowIsNoPath`.
