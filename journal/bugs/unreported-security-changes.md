# An invalid key file and parts of admin calls went unreported

**Found by** an independent model-run test. After a revocation with a typing error elsewhere in `api-keys`, the revoked key kept working and the status was healthy.
The audit log's line for `CreateTextIndex` lacked the indexed attributes.

**Cause.** The error of a reload was only logged. The audit log skipped every list and every bytes field, to keep object data out.

**Fix.** The status reports an invalid credentials file. The previous keys still stay in force, because a half-written file must not lock every client out.
The audit log has up to 256 elements of a list, IDs in hexadecimal, and the size of other bytes.

**Tests.** `TestInvalidKeyFileIsAProblem` and `TestEveryAdministrativeCallIsLoggedWithItsRequest`.

**Cost.** None.
