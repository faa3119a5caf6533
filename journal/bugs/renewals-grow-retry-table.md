# Renewals grew a full retry table

**Found by** reading the code (model-run), and then reproduced by its test. No release had renewals.

**Symptom.** Resending every `request_id` once a minute added a copy of each entry each minute, whatever `--max-retry-entries` was.

**Cause.** A [renewal](late-attempt-of-resend.md) stores its entry in the newest generation, and is admitted to a full table because it adds no ID. The older copy stayed until its generation expired.

**Options.** Refusing renewals at a full table would deny a resend its recorded result until that has expired.

**Fix.** A renewal marks the older copies, and a generation is rebuilt without them once they exceed an eighth of it. A table thus holds at most 8/7 of its IDs.

**Cost.** A rebuild runs on the group's worker, like the growth of a generation's index. It was not measured.

**Test.** `TestRepeatedRenewalsDoNotGrowTheTable`.
