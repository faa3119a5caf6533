# A corrupt spool file was uploaded and committed

**Found by** an independent test of the operator's tools (model-run), on SeaweedFS.

**Symptom.** One bit changed in the file that held a seal during its upload. The flush succeeded, and after a cold start no query node could load the shard.

**Cause.** We relied on the server to compare the body with `X-Amz-Content-Sha256`. SeaweedFS does not.

**Fix.** The spool keeps a CRC-32 of what it was given. Its reader withholds the last bytes if they do not match, so the request stays incomplete and the caller writes the object again.
A check after the upload would leave a corrupt object under an immutable key.

**Test.** `TestCorruptSpoolIsNotStored`.

**Cost.** Two CRC-32 passes over each upload above 1 MiB, and one over a smaller one. Not measured.
