# A restored scan secret reordered scans during an upgrade

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** A backup was restored into a cluster of 0daf24f. A scan across the upgrade of its query nodes omitted about 300 of 5,000 rows.

**Cause.** The old gateway stored the source's key hash secret as an unknown field, which only new query nodes use.

**Fix.** The command sends no secret.

**Tests.** `TestRestoreSendsNoKeyHashSecret`. It tests a function that the fix extracted, so only the tester's script was run on both builds.

**Cost.** None.
