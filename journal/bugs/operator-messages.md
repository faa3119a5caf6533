# Small reports about the operator's commands

**Found by** independent tests of the operator's tools and of imports (model-run).

| Report | Cause | Resolution | Test |
|---|---|---|---|
| `snapshot list` without a name told a scoped key that `this call names ""` | The empty name, which selects all collections, was checked as a name | The refusal is intended. It now says that the call concerns the whole cluster, and the manual lists it | `TestScopedKeyListsSnapshotsOnlyByName` |
| After two log disks were emptied, the status named only one node as not ready | A fault of a role explains its unready nodes, and the first such node counted as one | All are selected before any is recorded | `TestEachUnreadyNodeOfARoleIsAProblem` |
| Canceling an undrop printed the message of a new drop | Both calls return nothing | The command looks the name up first | `TestDropStatesThatItHasCanceledAnUndrop` |
| The repeat of a restore or undrop that the cluster has completed exits with 1 | A new command has a new request ID, so it cannot be told from a mistaken one | No bug: the name is taken, and the error says so | |
| With diverged metadata, the runbook says to export each collection, but `collection list` fails | A listing is linearizable, because a stale one once [made a backup omit collections](backup-outdated-catalog.md) | The runbook takes the names from `veclog status`, which uses the gateway's last catalog | `TestNodesIgnoreMetaNodesThatWereBootstrappedAgain` |
| A dangling `_metadata.parquet` link is refused, although a dangling `_metadata.json` is skipped | A Parquet file counts as metadata only by its content, which a dangling link lacks | No bug: the file may hold rows, and the error gives a pattern that omits it. The manual says so | `TestDanglingLinkWithAnUnderscoreIsRefusedUnlessItNamesMetadata` |
