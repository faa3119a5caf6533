# Overload ended an import on a slow link

**Found by** an independent test of the connectors (model-run).

**Symptom.** During a storage stall, an import over 100 Mbit/s failed after 36 to 67 s with rows of unknown outcome.

**Cause.** The client retried each refused batch until 50 ms before its timeout, which then interrupted an attempt. Import did not resend rows with an unknown outcome.

**Fix.** Import ends the client's call at the first definite refusal, and resends the refused rows in a new call with a whole timeout. A larger margin in the client would only be another guess at an attempt's duration.
After an attempt with an unknown outcome, the client still retries under the same identity until its timeout, and import [then resends](import-overload-after-disconnection.md).

**Test.** `TestImportOutlastsAnOverloadOnASlowLink`. **Cost.** None known.
