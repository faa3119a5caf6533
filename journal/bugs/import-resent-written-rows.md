# An overloaded import wrote rows twice

**Found by** an independent model-run test.

**Symptom.** While one shard refused an import with a condition or without keys, 2,516 rows that another client had deleted returned. So did a row whose response was lost before a long overload.

**Cause.** A conditional batch was resent whole, and [rows with an unknown outcome](import-overload-after-disconnection.md) were resent too. Each resend was a new write, which the log could not recognize.

**Fix.** Only refused rows are resent. After an overload has outlasted an unknown outcome, the command repeats itself with a new producer, which fences the old one and looks those rows up.

**Tests.** `TestConditionalImportResendsOnlyRefusedRows` and `TestRowWithALostResponseIsNotResentAsANewWrite`. `TestImportOutlastsAnOverloadAfterADisconnection` now runs the command. The test of the removed wait for pending batches is gone.

**Cost.** That repeat waits 10 s and reads the input again, and its result counts the earlier rows as skipped. An import from a pipe fails instead. An error lists no skipped keys, so the notice can count too few declined rows after a partial refusal.
