# A gateway did not start on a full volume

**Found by** an independent test of the fixes to meta nodes and fences (model-run). It was a regression from [the fence of replaced gateways](replaced-gateway-fence.md): the first start after the upgrade ended with "no space left on device".

**Cause.** A failure to store `directory-id` was fatal.

**Fix.** The node logs a warning and uses the ID without storing it.

**Test.** `TestGatewayStartsIfItCannotStoreItsDirectoryID` failed before the fix.

**Cost.** If that process is killed, the next one has another ID, and may keep its record as `NAME~ID`.
