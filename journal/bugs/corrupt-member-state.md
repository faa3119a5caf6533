# One changed bit in `member.json` kept a meta node down

**Found by** an independent test of the fixes to meta nodes and fences (model-run). With `format_version` changed from 1 to 3, the node exited at every start.

**Cause.** The file had no checksum, so any corruption that left valid JSON was believed, in a sync counter too.

**Fix.** Its last field is a CRC of the rest. A file that fails it counts as missing, and the node rejoins. Earlier releases ignore the field and drop it at their next write.

**Test.** `TestStateFileWithAFlippedBitLoadsUnchangedOrAsMissing` failed before the fix.

**Cost.** An edit by hand must remove `file_crc`.
