# A backup trusted a gateway's outdated catalog

**Found by.** An independent test of backups (model-run), on d25c06e.

**Symptom.** A backup that began on a gateway without meta nodes lacked a live collection and had an old alias.

**Cause.** The list and describe calls fell back to the gateway's cache. The command also took a "not found" from such a gateway for a drop, and skipped the collection.

**Fix.** Those calls now answer from a linearizable read or fail retryably. The command skips no listed collection. It lists the aliases before and after the collections, and starts again if they differ. A gateway of d25c06e still answers from its cache, so the fix holds once the gateways are upgraded.

**Tests.** `TestBackupThroughAGatewayWithAnOutdatedCatalog`.

**Cost.** One more list call per backup.
