# A copy of a live store lost the index and the schedule

**Found by.** An independent test of the operator's tools (model-run), on d25c06e.

**Symptom.** Both settings changed between a tool's listing and its copy. The restore had neither, and gave no warning.

**Cause.** A change deletes the earlier document, and an empty directory meant "none".

**Fix.** A permanent marker follows the first document. A restore warns about a marker without a document, and names the command that sets the value again. A grace period would only have shortened the race.

**Tests.** `TestSettingThatChangesDuringACopyIsNotAbsent`.

**Cost.** One small object per setting, and one request per change.
