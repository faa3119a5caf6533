# Bugs

Each entry gives the finder, the symptom, the cause, the fix and its cost. An **open** bug has a test that is expected to fail.
A **documented** one is behavior that the manual states, and a **disproved** one was no bug.
The [journal](../README.md) has the design decisions.

| Entry | Subject | Status |
|---|---|---|
| [log-restart-verification](log-restart-verification.md) | A restarted log replica voted without its last write | Fixed |
| [log-excluded-followers](log-excluded-followers.md) | Followers that excluded each other still committed together | Fixed |
| [log-blocked-exclusion](log-blocked-exclusion.md) | A restart waited for a peer that had failed long before | Fixed |
| [log-diverged-consumers](log-diverged-consumers.md) | Consumers missed a position that was assigned again | Fixed |
| [log-readiness-during-moves](log-readiness-during-moves.md) | An emptied log node was ready too early | Fixed |
| [log-full-disk](log-full-disk.md) | A repair filled a log disk | Fixed |
| [log-reinstated-voter](log-reinstated-voter.md) | A leader removed a reinstated voter | Fixed |
| [log-four-voters](log-four-voters.md) | A repair passed through four voters | Fixed |
| [log-dead-learner](log-dead-learner.md) | A dead learner blocked its replacement | Fixed |
| [log-stored-entry-shares](log-stored-entry-shares.md) | One shard could take all stored entries | Fixed |
| [log-shard-backlog-seal](log-shard-backlog-seal.md) | No early seal at a shard's backlog limit | Fixed |
| [log-stale-refusal](log-stale-refusal.md) | Status reported ended refusals | Fixed |
| [log-slow-probes](log-slow-probes.md) | Slow probes and reconnections sustained each other | Fixed |
| [drained-gateway-fence](drained-gateway-fence.md) | A drained gateway was skipped by every fence | Fixed |
| [replaced-gateway-fence](replaced-gateway-fence.md) | A gateway's replacement confirmed fences for it | Fixed |
| [drained-log-nodes-alias-lease](drained-log-nodes-alias-lease.md) | Drained log nodes renewed an alias lease | Fixed |
| [drained-name-reuse](drained-name-reuse.md) | A node under a drained name stayed idle | Fixed |
| [unequal-search-refusals](unequal-search-refusals.md) | One gateway refuses the excess searches of all | Open |
| [slow-senders-fill-credits](slow-senders-fill-credits.md) | Slow senders kept a collection overloaded, and stalled ones still can | Open |
| [unconfirmed-absence-expires](unconfirmed-absence-expires.md) | An unconfirmed absence of a meta node ended the wait for a witness | Fixed |
| [alias-switch-old-gateway](alias-switch-old-gateway.md) | An alias switch ignored a gateway of 0daf24f | Fixed |
| [meta-corrupt-database](meta-corrupt-database.md) | A meta node served and spread a corrupt database | Fixed |
| [meta-disk-rollback](meta-disk-rollback.md) | A meta node voted with an old disk | Fixed |
| [meta-rollback-with-witness](meta-rollback-with-witness.md) | A slightly old meta disk erased a change | Fixed |
| [meta-full-disk](meta-full-disk.md) | A full disk made a meta node give up its vote | Fixed |
| [drain-last-meta-voter](drain-last-meta-voter.md) | Drains could remove the last meta voter | Fixed |
| [placement-on-drained-log-nodes](placement-on-drained-log-nodes.md) | A collection was placed on drained log nodes | Fixed |
| [meta-hung-disk](meta-hung-disk.md) | A meta node with a hung disk was ready | Fixed |
| [meta-ready-without-quorum](meta-ready-without-quorum.md) | A meta node without a quorum was ready | Fixed |
| [meta-move-disconnects-nodes](meta-move-disconnects-nodes.md) | Moving the only meta node disconnected nodes | Fixed |
| [meta-rejoin-after-replacement](meta-rejoin-after-replacement.md) | A meta node could not rejoin replaced peers | Fixed |
| [torn-member-state](torn-member-state.md) | A kill and a power loss could tear `member.json` | Fixed |
| [restart-script-rollback](restart-script-rollback.md) | `restart.sh` could not roll back | Fixed |
| [meta-waits-for-gone-peer](meta-waits-for-gone-peer.md) | A meta node waited for a drained or long-dead peer | Fixed |
| [gateway-start-on-full-volume](gateway-start-on-full-volume.md) | A gateway did not start on a full volume | Fixed |
| [corrupt-member-state](corrupt-member-state.md) | One changed bit in `member.json` kept a meta node down | Fixed |
| [meta-corruption-while-running](meta-corruption-while-running.md) | A running meta node served and spread a corrupt record | Fixed |
| [replaced-node-fence](replaced-node-fence.md) | Three replacements under one name escaped the alias fence | Fixed |
| [replaced-nodes-block-aliases](replaced-nodes-block-aliases.md) | Records of replaced nodes blocked alias switches | Fixed |
| [write-tickets](write-tickets.md) | An attempt that outlived the retry table was applied again | Fixed |
| [late-filter-delete](late-filter-delete.md) | A late attempt of a delete by filter removed newer rows | Fixed |
| [abandoned-write-fence](abandoned-write-fence.md) | A close or a lowest pending sequence did not reach every shard; a write without a ticket does not wait for an unavailable group | Fixed |
| [late-write-successor](late-write-successor.md) | A late write without a ticket or ID reaches the successor of a dropped collection | Open |
| [import-producer-fence](import-producer-fence.md) | A batch of a killed import replaced the rows of its successor | Superseded by [import-row-checkpoint](../import-row-checkpoint.md) |
| [filter-delete-outcome](filter-delete-outcome.md) | A failed delete by filter denied its deletes | Fixed |
| [slow-update-starvation](slow-update-starvation.md) | A slow update starved beside inserts of its key | Fixed |
| [slow-link-failover](slow-link-failover.md) | A large call on a slow link moved between healthy gateways | Fixed |
| [python-close-during-write](python-close-during-write.md) | Python writes failed without the outcomes of their rows | Fixed |
| [python-write-after-main-thread](python-write-after-main-thread.md) | A large Python write failed once the main thread had ended | Fixed |
| [python-request-splitting](python-request-splitting.md) | Python's resend of another client's request wrote its rows again | Fixed |
| [meta-quarantine-during-replacement](meta-quarantine-during-replacement.md) | A corrupt meta node ended the quorum during a replacement | Fixed |
| [pages-beside-a-paused-node](pages-beside-a-paused-node.md) | Pages differed beside a paused query node | Superseded by [page-token](../page-token.md) |
| [backup-new-collections-order](backup-new-collections-order.md) | New collections delayed a short-lived one in every backup pass | Fixed |
| [edited-tests](edited-tests.md) | Tests that were edited after a failure, and unproven fixes of intermittent failures | Fixed |
| [ticket-former-target](ticket-former-target.md) | A write ticket sent writes to an alias's former target, or to both | Superseded by [write-identity](../write-identity.md) |
| [peak-768-tail-latency](peak-768-tail-latency.md) | Uploads to a directory store stopped yielding to the WAL | Fixed |
| [late-catalog-calls](late-catalog-calls.md) | A late attempt undid a later catalog call | Fixed |
| [false-deletion-success](false-deletion-success.md) | A deletion that removed nothing succeeded | Fixed |
| [drop-lost-response](drop-lost-response.md) | A drop that took effect returned "not found" | Fixed |
| [canceled-restore-restart](canceled-restore-restart.md) | A waiting client restarted a canceled restore | Fixed |
| [outdated-alias-description](outdated-alias-description.md) | An alias was described as its former target | Fixed |
| [recreated-collection-not-found](recreated-collection-not-found.md) | An existing collection was reported as absent, or its requests as invalid | Fixed |
| [alias-of-dropped-name](alias-of-dropped-name.md) | An alias took a dropped collection's name too early | Fixed |
| [outdated-key-file](outdated-key-file.md) | An outdated key file made compaction drop live rows | Fixed |
| [scan-page-requirement](scan-page-requirement.md) | Later scan pages dropped the first page's requirement | Fixed |
| [search-by-key-session](search-by-key-session.md) | A search by key missed the client's own insert | Fixed |
| [session-eviction](session-eviction.md) | A client lost its token after a fifth alias target | Fixed |
| [reembed-takedown](reembed-takedown.md) | `reembed.py` brought taken-down photos back | Fixed |
| [scope-condition-leak](scope-condition-leak.md) | A condition revealed rows outside a key's scope | Fixed |
| [audit-log-omissions](audit-log-omissions.md) | The audit log omitted fields and calls | Fixed |
| [revocation-with-invalid-certificate](revocation-with-invalid-certificate.md) | A revoked key stayed valid beside an invalid certificate | Fixed |
| [scan-large-double](scan-large-double.md) | A Python scan returned a large double as an integer | Fixed |
| [batch-search-data-frame](batch-search-data-frame.md) | `batch_search` searched for the columns of a data frame | Fixed |
| [python-time-conversion](python-time-conversion.md) | Python stored some times wrongly | Fixed |
| [python-signal-timeout](python-signal-timeout.md) | Python suppressed a signal handler's `TimeoutError` | Fixed |
| [fork-with-probe](fork-with-probe.md) | Forked Python workers crashed while a gateway was paused | Fixed |
| [fork-after-close](fork-after-close.md) | The delay before a fork was a guess | Fixed |
| [backup-skipped-segments](backup-skipped-segments.md) | A backup skipped segments after a transient error | Fixed |
| [backup-outdated-catalog](backup-outdated-catalog.md) | A backup trusted a gateway's outdated catalog | Fixed |
| [backup-renamed-collection](backup-renamed-collection.md) | A backup omitted a collection that was renamed meanwhile | Fixed |
| [backup-replaced-intact-segments](backup-replaced-intact-segments.md) | A backup destroyed segments of an earlier backup | Fixed |
| [backup-unmounted-target](backup-unmounted-target.md) | A backup to an unmounted volume succeeded | Fixed |
| [restore-dropped-written-target](restore-dropped-written-target.md) | A restore dropped its target with an acknowledged row | Fixed |
| [restore-partial-undrop](restore-partial-undrop.md) | A restore published a partly copied undrop | Fixed |
| [restore-omitted-intact-segments](restore-omitted-intact-segments.md) | Accepted data loss omitted intact segments | Fixed |
| [restore-erasure-deadline](restore-erasure-deadline.md) | Restoring a store restarted the erasure deadline | Fixed |
| [recover-wrong-store](recover-wrong-store.md) | A recovery published objects outside the cluster's store | Fixed |
| [snapshots-over-broken-links](snapshots-over-broken-links.md) | One broken link stopped snapshots, drops and flush calls | Fixed |
| [snapshot-without-placement](snapshot-without-placement.md) | A snapshot of a new collection was empty | Fixed |
| [expiry-batch-size](expiry-batch-size.md) | Large schemas stopped every expiry | Fixed |
| [wal-salvage-without-identity](wal-salvage-without-identity.md) | A recovery kept nothing of a WAL without its identity file | Fixed |
| [checkpoint-record-outdated-catalog](checkpoint-record-outdated-catalog.md) | A checkpoint record vouched for an outdated catalog | Fixed |
| [checkpoint-record-of-dropped-collection](checkpoint-record-of-dropped-collection.md) | A drop replaced checkpoint records by zeros | Fixed |
| [restore-lost-settings](restore-lost-settings.md) | A copy of a live store lost the index and the schedule | Fixed |
| [restore-dropped-namesake](restore-dropped-namesake.md) | A drop without a quorum could not be restored once its name was reused | Fixed |
| [restore-scan-secret](restore-scan-secret.md) | A restored scan secret reordered scans during an upgrade | Fixed |
| [drop-during-upgrade](drop-during-upgrade.md) | A drop lost writes at feature version 2 | Fixed |
| [undrop-stalls](undrop-stalls.md) | One faulty flush node or index object stalled an undrop | Fixed |
| [backup-short-lived-collections](backup-short-lived-collections.md) | Short-lived collections stopped every backup | Fixed |
| [restore-outdated-alias](restore-outdated-alias.md) | A copy of a live store restored an alias's former target | Fixed |
| [flush-node-hangs-object-transfer](flush-node-hangs-object-transfer.md) | One flush node that could not list stopped a restore | Fixed |
| [flush-node-without-log-links](flush-node-without-log-links.md) | A flush node that reached no log node kept its shards | Fixed; uploads that hang only for segment keys are open |
| [corrupt-upload-spool](corrupt-upload-spool.md) | A corrupt spool file was uploaded and committed | Fixed |
| [s3-upload-confirmation](s3-upload-confirmation.md) | An upload counted as stored without a confirmation | Fixed |
| [s3-errors-as-empty-answers](s3-errors-as-empty-answers.md) | Store errors passed for empty listings and absent objects | Fixed |
| [mapped-segment-truncation](mapped-segment-truncation.md) | Garbage collection truncated a mapped segment | Fixed |
| [export-erased-versions](export-erased-versions.md) | A repeated export erased the versions of an earlier one | Fixed |
| [export-takeover-fencing](export-takeover-fencing.md) | A replaced export changed the output of its successor | Fixed |
| [export-parquet-checksums](export-parquet-checksums.md) | Exported Parquet files had no checksums | Fixed |
| [export-special-files](export-special-files.md) | An export replaced a symbolic link or a pipe | Fixed |
| [export-url-as-path](export-url-as-path.md) | An export took a URL for a relative path | Fixed |
| [export-literal-dotted-names](export-literal-dotted-names.md) | Rows of 0daf24f were exported but not importable | Fixed |
| [import-part-order](import-part-order.md) | Hexadecimal part files were imported out of order | Fixed |
| [import-empty-key-prefix](import-empty-key-prefix.md) | An empty `--key-prefix` acted as `--replace` | Fixed |
| [import-unfinished-job-files](import-unfinished-job-files.md) | A shell glob imported an unfinished export | Fixed |
| [import-data-skipped-as-metadata](import-data-skipped-as-metadata.md) | A data file with an invalid first row was skipped as metadata | Fixed |
| [import-changed-content](import-changed-content.md) | Resumption missed a changed file | Superseded by [import-row-checkpoint](../import-row-checkpoint.md) |
| [import-replaced-inputs](import-replaced-inputs.md) | Inputs that were replaced during an import were mixed | Fixed |
| [import-stale-checkpoint](import-stale-checkpoint.md) | A resumed import skipped rows that were no longer stored | Superseded by [import-row-checkpoint](../import-row-checkpoint.md) |
| [import-document-with-two-lists](import-document-with-two-lists.md) | A JSON document lost the deeper of two lists of rows | Fixed |
| [import-glob-negation](import-glob-negation.md) | The glob `[!a]*` selected the opposite of a shell | Fixed |
| [import-empty-zstd-file](import-empty-zstd-file.md) | A zstd file of zero bytes imported as no rows | Fixed |
| [import-keys-byte-order-mark](import-keys-byte-order-mark.md) | A byte order mark became part of a key | Fixed |
| [import-partition-above-input](import-partition-above-input.md) | A partition above a plain directory was dropped | Fixed |
| [import-nan-partition](import-nan-partition.md) | One NaN turned a partition column into text | Fixed |
| [import-pandas-partition-types](import-pandas-partition-types.md) | Partition columns lost their pandas types | Fixed |
| [import-large-parquet-pages](import-large-parquet-pages.md) | DuckDB's default Parquet files were refused as corrupt | Fixed |
| [import-unsupported-parquet-encoding](import-unsupported-parquet-encoding.md) | An unsupported Parquet encoding was reported as corruption | Fixed |
| [import-nested-durations](import-nested-durations.md) | Durations in Parquet lists were misread or refused | Fixed |
| [import-overload-on-slow-link](import-overload-on-slow-link.md) | Overload ended an import on a slow link | Fixed |
| [import-dotted-column-resumption](import-dotted-column-resumption.md) | An import without keys refused its own rows | Fixed |
| [import-rows-before-an-error](import-rows-before-an-error.md) | A repeated import without keys omitted the rows before an invalid one | Fixed |
| [import-concurrent-partition-types](import-concurrent-partition-types.md) | Concurrent first imports stored two types for a partition column | Fixed |
| [export-marker-content](export-marker-content.md) | A part list in `_SUCCESS` broke other readers | Fixed |
| [export-file-descriptor](export-file-descriptor.md) | An export replaced the file behind a descriptor | Fixed |
| [export-own-late-attempts](export-own-late-attempts.md) | A late first attempt destroyed its own export | Fixed |
| [export-corrupt-footer](export-corrupt-footer.md) | An export with a corrupt footer imported wrong rows | Fixed |
| [export-corrupt-shard-spool](export-corrupt-shard-spool.md) | An export copied a corrupt spool file into its output | Fixed |
| [import-lettered-names](import-lettered-names.md) | `batch10` was imported before `batch9a` | Fixed |
| [import-metadata-with-keys](import-metadata-with-keys.md) | A manifest with a `key` member stopped an import | Fixed |
| [import-mixed-pandas-partition](import-mixed-pandas-partition.md) | One pandas partition column got two types | Fixed |
| [import-unrelated-ancestors](import-unrelated-ancestors.md) | Directories far above an input changed its rows | Fixed |
| [import-refilled-collection](import-refilled-collection.md) | A checkpoint outlived its rows in a refilled collection | Superseded by [import-row-checkpoint](../import-row-checkpoint.md) |
| [import-twice-interrupted](import-twice-interrupted.md) | A second interruption forgot unacknowledged rows | Superseded by [import-row-checkpoint](../import-row-checkpoint.md) |
| [import-drained-pipe](import-drained-pipe.md) | A checkpoint's check drained a pipe | Fixed |
| [import-overload-after-disconnection](import-overload-after-disconnection.md) | Overload ended an import after a broken connection | Superseded by [import-resent-written-rows](import-resent-written-rows.md) |
| [import-late-batch-new-cache](import-late-batch-new-cache.md) | A killed import's late batch reverted rows; since the fix, no import starts without a meta quorum | Open |
| [import-partial-sample](import-partial-sample.md) | One stored sample key kept a stale checkpoint | Superseded by [import-row-checkpoint](../import-row-checkpoint.md) |
| [import-partition-above-success-marker](import-partition-above-success-marker.md) | A `_SUCCESS` marker hid an outer partition | Fixed |
| [import-exported-file-gains-column](import-exported-file-gains-column.md) | An export to one file gained an outer partition column | Fixed; for earlier releases by [import-ambiguous-inputs](import-ambiguous-inputs.md) |
| [import-compressed-export-parts](import-compressed-export-parts.md) | Parts compressed or decompressed after an export were refused | Fixed |
| [import-metadata-with-nested-vector](import-metadata-with-nested-vector.md) | A manifest with a nested `vector` stopped an import | Fixed |
| [prefilter-evaluates-all-rows](prefilter-evaluates-all-rows.md) | A costly filter with thousands of matches timed out | Superseded by [page-token](../page-token.md) |
| [extension-lost-before-load](extension-lost-before-load.md) | An extension that was collected before its publication | Fixed |
| [extension-test-threshold](extension-test-threshold.md) | A lost extension that was not replaced, and a test at the drift threshold | Fixed |
| [selective-filter-timeout](selective-filter-timeout.md) | A selective filter timed out after the fix of its pages | Superseded by [page-token](../page-token.md) |
| [pages-signature-columns](pages-signature-columns.md) | Pages that depended on a mirror's signature columns | Superseded by [page-token](../page-token.md) |
| [pages-after-exact-scan](pages-after-exact-scan.md) | Pages that lost the shared plan | Superseded by [page-token](../page-token.md) |
| [pages-identical-vectors](pages-identical-vectors.md) | Pages among many identical vectors | Superseded by [page-token](../page-token.md) |
| [plan-near-duplicates](plan-near-duplicates.md) | A plan that cut through near-duplicates | Fixed |
| [few-rows-exact](few-rows-exact.md) | An unfiltered search of 127 rows was not exact | Fixed |
| [long-signature-names](long-signature-names.md) | A long attribute name stopped retraining | Fixed |
| [search-by-key-versions](search-by-key-versions.md) | A search by key mixed two versions of its row | Fixed |
| [relocation-limits](relocation-limits.md) | The wait and the memory of a relocation | Fixed |
| [pages-across-index-changes](pages-across-index-changes.md) | Pages across a change of the index or the placement | Superseded by [page-token](../page-token.md) |
| [recall-mixed-density](recall-mixed-density.md) | Recall of remote queries, and before the first calibration | Fixed |
| [query-readiness](query-readiness.md) | A query node was ready without its shards | Fixed |
| [hung-store-mount](hung-store-mount.md) | A hung mount of the store blocked flush and query nodes | Fixed |
| [hung-key-disk](hung-key-disk.md) | A flush node's hung data directory stopped its seals | Fixed |
| [upload-probe](upload-probe.md) | A small probe passed while every seal failed | Fixed |
| [upload-probe-never-passes](upload-probe-never-passes.md) | A failed seal left every flush node unusable | Fixed |
| [full-store-stops-expiry](full-store-stops-expiry.md) | A full store stopped the expiry that would free it | Fixed |
| [ready-while-replaying](ready-while-replaying.md) | A query node was ready while it replayed the log | Fixed |
| [hung-query-cache](hung-query-cache.md) | A query node with a hung cache disk stayed ready | Fixed |
| [full-store](full-store.md) | A full directory store could not be freed | Fixed |
| [versioning-enabled-later](versioning-enabled-later.md) | Rows stayed in a bucket that had just become versioned | Fixed |
| [inherited-rows](inherited-rows.md) | A new flush owner began the seal interval again | Fixed |
| [grace-period-after-owner-change](grace-period-after-owner-change.md) | A new flush owner shortened the grace period | Fixed |
| [wal-erasure-after-start](wal-erasure-after-start.md) | Deleted rows stayed in the WAL after a start | Fixed |
| [gateway-without-query-nodes](gateway-without-query-nodes.md) | A gateway that reached no query node kept its clients | Fixed |
| [first-bucket-claim](first-bucket-claim.md) | Flush nodes raced to claim a new bucket | Fixed |
| [key-index-overrun](key-index-overrun.md) | Deletes could not end a key index overrun | Fixed |
| [codes-of-deleted-rows](codes-of-deleted-rows.md) | The codes of a few deleted rows stayed in a query node's memory | Fixed |
| [mapped-read-error](mapped-read-error.md) | A read error in a mapped file ended a query node | Fixed |
| [purge-behind-corrupt-segment](purge-behind-corrupt-segment.md) | A corrupt segment stopped the purge of its shard | Fixed |
| [retained-versions-status](retained-versions-status.md) | Status omitted versions that cannot be erased | Fixed |
| [expiry-during-downtime](expiry-during-downtime.md) | Restarts of flush nodes stopped or delayed expiry | Fixed |
| [declared-timestamp-operand-order](declared-timestamp-operand-order.md) | Equality with a declared timestamp depended on operand order | Fixed |
| [filter-silent-mismatches](filter-silent-mismatches.md) | Five filter forms matched the wrong rows | Fixed |
| [condition-outcomes](condition-outcomes.md) | Costly conditions skipped rows; skipped rows failed updates | Fixed |
| [update-nested-dotted-name](update-nested-dotted-name.md) | An update changed a name that its path does not read | Fixed |
| [repeated-flags](repeated-flags.md) | A second `--set` discarded the first | Fixed |
| [filter-compilation-admission](filter-compilation-admission.md) | Filter compilation had no admission | Fixed |
| [compilation-queue-sizes](compilation-queue-sizes.md) | Long interpreted filters delayed the compilation of short ones | Fixed |
| [filter-cache-memory](filter-cache-memory.md) | Cached filters retained hundreds of times their size | Fixed |
| [filter-white-space](filter-white-space.md) | White space made compilation quadratic | Fixed |
| [dotted-names-filter-limits](dotted-names-filter-limits.md) | Each dotted name halved the limits of a filter | Fixed |
| [group-by-path-depth](group-by-path-depth.md) | A long `group_by` stopped other searches | Fixed |
| [pending-flushes](pending-flushes.md) | Pending flush calls caused refusals of status | Fixed |
| [single-request-memory](single-request-memory.md) | One request took many times its size | Fixed |
| [oversized-get-memory](oversized-get-memory.md) | An oversized get held uncounted memory | Fixed |
| [snapshot-request-id](snapshot-request-id.md) | Snapshots refused a valid request ID | Fixed |
| [timed-out-response-memory](timed-out-response-memory.md) | A timed-out gRPC response held uncounted memory | Fixed |
| [keys-chosen-from-scan-order](keys-chosen-from-scan-order.md) | Keys chosen from the scan order slowed a shard | Fixed |
| [costly-searches-block-their-class](costly-searches-block-their-class.md) | Many costly searches blocked the cheap ones of their kind | Fixed |
| [successor-precedence](successor-precedence.md) | Other followers delayed the return of a zone's leaderships | Open |
| [resignation-at-overload-start](resignation-at-overload-start.md) | A healthy log node resigned in an overload | Fixed |
| [stability-open-cases](stability-open-cases.md) | Slow recoveries of the log | Open |
| [bursts-prolong-overload](bursts-prolong-overload.md) | Frequent bursts prolonged an overload | Fixed |
| [refusals-after-outage](refusals-after-outage.md) | Inserts were refused for seconds after an outage | Fixed |
| [surge-onset](surge-onset.md) | The start of a surge is not limited for streamed inserts | Open |
| [relay-restarts](relay-restarts.md) | Large messages restarted on slow links; partly fixed | Open |
| [abandoned-filter-delete](abandoned-filter-delete.md) | Closing a producer did not fence its delete by filter; one without a ticket or producer has no fence | Fixed |
| [iam-response-validation](iam-response-validation.md) | The check of S3 responses refused IAM credentials | Fixed |
| [late-attempt-of-resend](late-attempt-of-resend.md) | A late attempt of a resend outlived the first call's entry | Fixed |
| [scheduler-thread-limit](scheduler-thread-limit.md) | A job at the thread limit blocked the jobs that held the threads | Fixed |
| [import-stale-checkpoint-after-restart](import-stale-checkpoint-after-restart.md) | An import that started again kept its predecessor's checkpoint | Superseded by [import-row-checkpoint](../import-row-checkpoint.md) |
| [import-refused-reads](import-refused-reads.md) | A refused read ended an import | Fixed |
| [import-nested-periods](import-nested-periods.md) | A nested pandas period was imported as a number | Fixed |
| [import-prefix-beside-object](import-prefix-beside-object.md) | An S3 prefix was taken for the object of the same name | Fixed |
| [import-parent-of-link](import-parent-of-link.md) | `..` after a symbolic link skipped import's checks | Fixed |
| [export-empty-filter](export-empty-filter.md) | An empty `--filter` exported every row | Fixed |
| [backup-unfinished-undrop](backup-unfinished-undrop.md) | A backup was silent about a collection that was being undropped | Fixed |
| [restore-switched-alias](restore-switched-alias.md) | A restore switched an alias that had just been created | Fixed |
| [restore-consumed-drop](restore-consumed-drop.md) | A restore of a drop's snapshot deleted the drop | Fixed |
| [restore-joined-request](restore-joined-request.md) | A second undrop replaced the `request_id` of the first | Fixed |
| [restore-late-setting](restore-late-setting.md) | A delayed upload could bring back a dropped index or schedule | Fixed |
| [restore-corrupt-documents](restore-corrupt-documents.md) | A corrupt identity or one corrupt copy of the aliases stopped their restore | Fixed |
| [restore-changed-source](restore-changed-source.md) | A restore deleted temporary files in its source | Fixed |
| [restore-replaced-target-reads](restore-replaced-target-reads.md) | A gateway served reads of a restore's fenced target | Fixed |
| [late-upload-leaves-version](late-upload-leaves-version.md) | A late upload left a version in a versioned bucket | Fixed |
| [log-upgrade-absent-witness](log-upgrade-absent-witness.md) | During an upgrade, a restarted replica did not wait for an absent witness | Fixed |
| [log-small-disk-test](log-small-disk-test.md) | The small-disk script failed at seed 173 | Fixed |
| [log-behind-checkpoint](log-behind-checkpoint.md) | A log that ended before its checkpoint had no status problem and no repair | Fixed |
| [log-restart-beside-hung-disk](log-restart-beside-hung-disk.md) | A restart beside a peer with a hung disk stopped the collection | Fixed |
| [log-hung-leader-beside-broken-link](log-hung-leader-beside-broken-link.md) | A leader with a hung disk kept its groups beside a broken link | Fixed |
| [log-readiness-disk](log-readiness-disk.md) | The readiness of a log node with a hung or full disk | Fixed |
| [log-time-across-restarts](log-time-across-restarts.md) | Restarts kept a full retry table full | Fixed |
| [log-outdated-placement](log-outdated-placement.md) | A leader with an outdated placement undid a move | Fixed |
| [drop-counts-a-learner](drop-counts-a-learner.md) | A drop counted a learner towards its majority | Fixed |
| [recover-quarantined-writes](recover-quarantined-writes.md) | A recovery lost writes that a quarantined WAL held | Fixed |
| [log-witness-test-exit](log-witness-test-exit.md) | The test of an absent witness failed on a documented exit | Fixed |
| [meta-corrupt-applied-index](meta-corrupt-applied-index.md) | A meta node with a corrupt applied index skipped entries | Fixed |
| [filter-subscript-types](filter-subscript-types.md) | Conversions of a nested subscript matched nothing | Fixed |
| [filter-deep-rows](filter-deep-rows.md) | One deeply nested row failed interpreted filters | Fixed |
| [drain-without-room-for-lists](drain-without-room-for-lists.md) | A drain waited forever for lists that no node could build | Fixed |
| [sequence-reuse](sequence-reuse.md) | A sequence that is reused for other shards is accepted | Open |
| [costly-conditions](costly-conditions.md) | Costly conditions delayed every call of a gateway | Fixed |
| [invalid-update-partial-write](invalid-update-partial-write.md) | An invalid update wrote some shards | Fixed |
| [uncounted-write-memory](uncounted-write-memory.md) | Writes held memory that their reservations omitted | Fixed |
| [empty-position](empty-position.md) | The Go client sent an empty position | Fixed |
| [write-leads](write-leads.md) | Suspects about writes that were no bugs | Current |
| [log-revocation-on-replaced-disk](log-revocation-on-replaced-disk.md) | A replaced disk forgot the revocation of an exclusion | Fixed |
| [meta-drain-unregistered-member](meta-drain-unregistered-member.md) | A meta node that died before its registration could not be drained | Fixed |
| [filter-integer-arithmetic](filter-integer-arithmetic.md) | Integer arithmetic on a computed attribute matched nothing | Fixed |
| [named-byte-types](named-byte-types.md) | The Go client stored a UUID as a list of numbers | Fixed |
| [gateway-shutdown-write-stream](gateway-shutdown-write-stream.md) | A streamed write kept a gateway running after SIGTERM | Fixed |
| [wal-erasure-long-seal-interval](wal-erasure-long-seal-interval.md) | An unsealed row kept another shard's deleted rows in the WAL | Fixed |
| [meta-lost-last-entries](meta-lost-last-entries.md) | A meta node that lost its last entries crashed twice | Fixed |
| [drop-after-canceled-drain](drop-after-canceled-drain.md) | A pending drop waited for a removed log node after `drain --cancel` | Fixed |
| [index-used-after-drop](index-used-after-drop.md) | Searches used an index after its drop | Fixed |
| [meta-panic-at-removal](meta-panic-at-removal.md) | A drained meta node panicked at its removal | Fixed |
| [export-parquet-long-attributes](export-parquet-long-attributes.md) | An export to Parquet failed for attributes of 2 to 4 KiB | Fixed |
| [query-read-memory](query-read-memory.md) | Reads took a small query node over its memory limit | Fixed |
| [recover-combined-quarantines](recover-combined-quarantines.md) | A recovery stopped at a hole that another WAL could fill | Fixed |
| [recover-waiting-majority](recover-waiting-majority.md) | A recovery dropped rows that a waiting majority held, or undid a compacted delete | Fixed |
| [log-drain-beside-fault](log-drain-beside-fault.md) | A drain waited beside a broken link | Fixed |
| [scoped-ticket-denied](scoped-ticket-denied.md) | A key for only the alias was denied at a switch | Superseded by [write-identity](../write-identity.md) |
| [log-readmission-metadata-timeout](log-readmission-metadata-timeout.md) | A returned log node stayed excluded until a metadata write timed out | Fixed |
| [meta-corruption-test-race](meta-corruption-test-race.md) | A test of corrupt meta keys raced with commits | Fixed |
| [wall-clock-skew-in-erasure](wall-clock-skew-in-erasure.md) | Wall clock skew delayed erasure, or shortened a new owner's grace period | Fixed |
| [s3-version-without-id](s3-version-without-id.md) | A listed version without an ID deleted the current one | Fixed |
| [s3-quota](s3-quota.md) | An exhausted S3 quota was not a full store | Fixed |
| [flush-readiness-ignored-store](flush-readiness-ignored-store.md) | A flush node was ready without its store | Fixed |
| [export-arrow-checksums](export-arrow-checksums.md) | Exported Arrow files and import's temporary copies had no checksum | Fixed |
| [import-slow-link-window](import-slow-link-window.md) | An import timed out on a link of 4 Mbit/s | Fixed |
| [restore-incomplete-drop](restore-incomplete-drop.md) | A restore from a store preferred a dropped collection to its successor | Fixed |
| [restore-replaced-target-settings](restore-replaced-target-settings.md) | Replacing an empty collection discarded its index and schedule | Fixed |
| [recover-old-gateway-drop](recover-old-gateway-drop.md) | A gateway of 0daf24f could drop a collection that a recovery had fenced | Fixed |
| [drained-flush-node-tasks](drained-flush-node-tasks.md) | A drained flush node kept the drops, schedules and restores | Fixed |
| [import-underscore-files](import-underscore-files.md) | Import omitted data files whose names start with an underscore | Fixed |
| [import-writer-metadata](import-writer-metadata.md) | Import ignored the types that Spark and fastparquet record, and read the files of other tools as data | Fixed |
| [meta-election-without-longest-log](meta-election-without-longest-log.md) | Meta nodes elected a leader without a committed entry | Fixed |
| [meta-only-voter-copy](meta-only-voter-copy.md) | A disk of an only meta voter split the metadata; an image of its whole machine still serves old metadata | Open |
| [old-meta-disk-deletes-segments](old-meta-disk-deletes-segments.md) | With an old meta disk, a flush node deleted the only copies of flushed rows | Fixed |
| [alias-lease-of-old-meta-disk](alias-lease-of-old-meta-disk.md) | Log nodes granted leases for the catalog of an old meta disk | Fixed |
| [lagging-log-node-confirms-old-meta](lagging-log-node-confirms-old-meta.md) | One lagging log node confirmed an old meta disk | Fixed |
| [old-meta-disk-overwrites-copies](old-meta-disk-overwrites-copies.md) | An old meta disk overwrote the log nodes' copies of the catalog | Fixed |
| [abandoned-seal-replaces-rows](abandoned-seal-replaces-rows.md) | A seal of an abandoned history replaced newly acknowledged rows | Fixed |
| [mirror-skips-after-rollback](mirror-skips-after-rollback.md) | A mirror skipped rows after a rollback of either cluster | Fixed |
| [mirror-stores-outdated-checkpoint](mirror-stores-outdated-checkpoint.md) | A restarted mirror missed a rollback of its target | Fixed |
| [rebuild-hides-rows-of-old-logs](rebuild-hides-rows-of-old-logs.md) | A rebuild of the metadata hid the rows that old log disks had acknowledged | Fixed |
| [recover-applies-compacted-rows](recover-applies-compacted-rows.md) | A recovery from old disks undid flushed deletes and overwrites | Fixed |
| [term-files-of-another-history](term-files-of-another-history.md) | A query node kept the terms of rows that a rollback had undone | Fixed |
| [meta-five-restart-waits](meta-five-restart-waits.md) | One of five meta nodes waited for two dead peers | Fixed |
| [log-unavoidable-waits](log-unavoidable-waits.md) | Two intact log replicas wait where d25c06e served | Open |
| [query-link-overload](query-link-overload.md) | Goodput falls in an overload of the query nodes' links | Open |
| [former-target-fence](former-target-fence.md) | An abandoned write could commit after its alias was switched back | Fixed |
| [client-close-single-attempt](client-close-single-attempt.md) | A client's close made one attempt | Fixed |
| [fence-skipped-after-outage](fence-skipped-after-outage.md) | A write skipped the fence of a log group that was back | Superseded by [write-identity](../write-identity.md) |
| [resend-after-undrop](resend-after-undrop.md) | A resend was applied again after a drop and an undrop | Fixed |
| [alias-switch-back-token](alias-switch-back-token.md) | A lagging gateway ignored a token from after a switch back; the fix needs the meta quorum during a switch | Open |
| [renewals-grow-retry-table](renewals-grow-retry-table.md) | Renewals grew a full retry table | Fixed |
| [raw-message-unicode](raw-message-unicode.md) | A json.RawMessage was changed without an error | Fixed |
| [health-watch-shutdown](health-watch-shutdown.md) | A health watch delayed a gateway's shutdown | Fixed |
| [stall-taken-for-slow-link](stall-taken-for-slow-link.md) | A short stall was taken for a slow link | Fixed |
| [import-key-candidates](import-key-candidates.md) | Import overlooked a key-like partition, and refused pandas' default index as the key | Fixed |
| [snapshot-canceled-stops-erasure](snapshot-canceled-stops-erasure.md) | An interrupted snapshot delayed erasure by two minutes | Fixed |
| [log-resigned-leader-appends](log-resigned-leader-appends.md) | A resigned leader's queued appends prevented the election | Fixed |
| [log-empty-learner-after-crash](log-empty-learner-after-crash.md) | An empty learner never found its group after a crash | Fixed |
| [coordinator-broken-links](coordinator-broken-links.md) | A coordinator without links to the log nodes kept its role | Fixed |
| [meta-restart-beside-hung-disk](meta-restart-beside-hung-disk.md) | A meta node that restarted beside a hung disk waited for it | Fixed |
| [recent-topic-after-restart](recent-topic-after-restart.md) | A recent topic got no extension after a restart | Fixed |
| [backup-drop-outlives-snapshot](backup-drop-outlives-snapshot.md) | A long backup omitted a collection that was dropped during the copy | Fixed |
| [drop-message-without-quorum](drop-message-without-quorum.md) | A drop without a log quorum could be neither undone nor recovered | Fixed |
| [filter-timestamp-in-map-literal](filter-timestamp-in-map-literal.md) | A declared timestamp in a literal was compared as text | Fixed |
| [time-value-forms](time-value-forms.md) | Equal times of day and durations were stored as different values | Fixed |
| [import-int96-rewrite](import-int96-rewrite.md) | The conversion command of import changed remote INT96 times | Fixed |
| [import-spark-stream](import-spark-stream.md) | Import read the uncommitted files of a Spark stream | Fixed |
| [meta-join-beside-stale-member](meta-join-beside-stale-member.md) | A meta node cannot join beside a member that applies nothing | Fixed |
| [log-test-partial-exclusion](log-test-partial-exclusion.md) | A test killed a log node before its exclusion covered the group | Fixed |
| [log-revocation-on-slow-disk](log-revocation-on-slow-disk.md) | A slow disk never confirmed a revocation | Fixed |
| [log-readmission-after-drain](log-readmission-after-drain.md) | A readmission waits for a drained node | Open |
| [log-election-beside-slow-disk](log-election-beside-slow-disk.md) | A group that needed a slow disk deposed each new leader | Fixed |
| [recall-outliers-and-dense-cluster](recall-outliers-and-dense-cluster.md) | Recall beside a dense cluster, and of a few long rows under `dot` | Fixed |
| [test-pause-before-stop](test-pause-before-stop.md) | A test sent a write to a gateway that had not yet stopped | Fixed |
| [test-alias-retry-age](test-alias-retry-age.md) | A test expected a retry age of zero | Fixed |
| [log-two-drains-lost-write](log-two-drains-lost-write.md) | After two drains, a drained node confirmed a revoked exclusion | Fixed |
| [hung-listing-test-map-order](hung-listing-test-map-order.md) | A test of a hung listing depended on map order | Fixed |
| [wal-erasure-full-disk](wal-erasure-full-disk.md) | Deleted rows stay in the WAL of a disk that is full of unsealed rows | Open |
| [first-claim-of-full-store](first-claim-of-full-store.md) | A first start on a full store skipped the check of `If-None-Match` | Fixed |
| [operator-messages](operator-messages.md) | Small reports about the operator's commands | Fixed |
| [import-ambiguous-inputs](import-ambiguous-inputs.md) | Import misread five kinds of input | Fixed |
| [export-s3-limits](export-s3-limits.md) | An export exceeded S3's upload limit, and overwrote an object | Fixed |
| [import-duckdb-null-partition](import-duckdb-null-partition.md) | DuckDB's null partition turned its column into text | Fixed |
| [replaced-flush-node-returns](replaced-flush-node-returns.md) | Two flush processes with one name fenced each other | Fixed |
| [gateway-exit-not-recorded](gateway-exit-not-recorded.md) | A gateway's clean exit was not recorded just after a meta node's failure | Fixed |
| [meta-two-voters](meta-two-voters.md) | One lost disk ends the quorum of two meta nodes | Fixed |
| [meta-killed-starts](meta-killed-starts.md) | Two killed starts discarded an intact meta disk | Fixed |
| [overlapping-map-entries](overlapping-map-entries.md) | A small malformed insert took exponential time | Fixed |
| [replaced-log-node-returns](replaced-log-node-returns.md) | A replaced log node took its name back; since the fix, it stays idle after a mistaken successor | Open |
| [log-all-disks-hang](log-all-disks-hang.md) | Strong reads stop if all log disks hang, one after another; no bug | Current |
| [status-leader-without-metadata](status-leader-without-metadata.md) | The status blamed a flush node for a log leader's broken links | Fixed |
| [calibration-after-scale-out](calibration-after-scale-out.md) | The calibration was not repeated after a scale-out or an upgrade | Superseded by [recall-feedback](../recall-feedback.md) |
| [recall-after-normalization](recall-after-normalization.md) | Searches under `dot` missed every neighbor after the rows were normalized | Fixed |
| [recall-before-calibration](recall-before-calibration.md) | Recall of long rows before the first calibration | Fixed |
| [canceled-attempt-omits-matches](canceled-attempt-omits-matches.md) | A filtered search omitted matches while the codebook was extended | Fixed |
| [recall-of-filtered-new-topics](recall-of-filtered-new-topics.md) | A query of a new topic misses neighbors if a filter excludes that topic | Fixed |
| [recall-of-wide-new-shoots](recall-of-wide-new-shoots.md) | Searches in a wide shoot of a new topic stop too early on many mirror sets | Fixed |
| [recall-beyond-the-first-cluster](recall-beyond-the-first-cluster.md) | A large or grouped search misses the neighbors beyond its own cluster | Fixed |
| [recall-among-large-shoots](recall-among-large-shoots.md) | Over 1% of the searches miss most neighbors if all rows are in large shoots | Fixed |
| [filter-timestamp-in-objects](filter-timestamp-in-objects.md) | Equality of objects or computed names compared declared timestamps as text | Fixed |
| [ticket-clock-sampled-late](ticket-clock-sampled-late.md) | A write was rejected as too old, without a new ticket | Fixed |
| [filter-parenthesized-dotted-name](filter-parenthesized-dotted-name.md) | A dotted name in parentheses gave a syntax error about another text | Fixed |
| [shared-client-late-rows](shared-client-late-rows.md) | An unknown row replaced a later write of a shared client; no stale read | Superseded by [client-key-fence](../client-key-fence.md) |
| [alias-rollback-during-switch](alias-rollback-during-switch.md) | A rollback during a pending alias switch succeeded without an effect | Fixed |
| [alias-late-attempt-announces-again](alias-late-attempt-announces-again.md) | An abandoned alias switch without a call ID undid a later rollback | Fixed |
| [log-large-snapshot-on-full-disk](log-large-snapshot-on-full-disk.md) | A large snapshot stopped a follower on a full disk | Fixed |
| [null-list-elements](null-list-elements.md) | A list lost its null elements | Fixed |
| [planted-monotonic-read](planted-monotonic-read.md) | A history checker seemed to miss a read that preceded an earlier one | Disproved |
| [meta-peer-backoff](meta-peer-backoff.md) | The meta nodes had no quorum for a minute after a partition | Fixed |
| [retired-gateway-stale-read](retired-gateway-stale-read.md) | A retired gateway read the collection that a restore or a recovery had replaced | Fixed |
| [term-file-changed-after-verification](term-file-changed-after-verification.md) | A merge of term files stored bytes that had changed after their verification | Fixed |
| [rows-changed-during-a-wait](rows-changed-during-a-wait.md) | Full passes, scans and exports used rows that they had verified before a wait | Fixed |
| [corrupt-position-in-filtered-scan](corrupt-position-in-filtered-scan.md) | A corrupt position ended a query node during a filtered scan | Fixed |
| [facet-of-a-partial-response](facet-of-a-partial-response.md) | A facet of 40 values was refused as invalid during a fault | Fixed |
| [max-distance-crash](max-distance-crash.md) | A search with an unmet `max_distance` ended two query nodes | Fixed |
| [destructive-flags-from-environment](destructive-flags-from-environment.md) | The environment made destructive choices | Fixed |
| [stalled-side-socket](stalled-side-socket.md) | A stalled side socket failed a third of all inserts | Fixed |
| [outdated-gateway-after-upgrade](outdated-gateway-after-upgrade.md) | A drained gateway of an earlier release kept serving | Fixed |
| [removed-log-nodes-renew-lease](removed-log-nodes-renew-lease.md) | Removed log nodes kept a retired gateway reading | Fixed |
| [feed-wait-outlives-access](feed-wait-outlives-access.md) | A feed wait outlived its key and its alias | Fixed |
| [unreported-security-changes](unreported-security-changes.md) | An invalid key file and parts of admin calls went unreported | Fixed |
| [rebuild-undoes-promotion](rebuild-undoes-promotion.md) | A rebuild of the metadata undid a promotion, and the mirror then deleted flushed rows | Fixed |
| [rebuild-takes-older-settings](rebuild-takes-older-settings.md) | A rebuild shortened a tombstone retention, although the store had the later one | Fixed |
| [rebuild-revives-mirror-checkpoint](rebuild-revives-mirror-checkpoint.md) | A rebuild revived a mirror checkpoint that a promotion had deleted | Fixed |
| [flush-omits-settings](flush-omits-settings.md) | A flush returned before a changed retention was stored | Fixed |
| [restore-ignores-lost-settings](restore-ignores-lost-settings.md) | A restore reported complete data with a missing or corrupt setting | Fixed |
| [restore-joins-other-settings](restore-joins-other-settings.md) | A restore kept the settings of an interrupted restore of another backup | Fixed |
| [earlier-restore-omits-settings](earlier-restore-omits-settings.md) | The restore command of an earlier release silently omitted settings | Fixed |
| [later-snapshot-keeps-deleted-rows](later-snapshot-keeps-deleted-rows.md) | A snapshot kept the rows that were deleted before it | Fixed |
| [rollback-keeps-term-files](rollback-keeps-term-files.md) | Term files kept deleted values after a rollback | Fixed |
| [restored-tombstones-never-erased](restored-tombstones-never-erased.md) | Restored tombstones were never erased once their retention was removed | Fixed |
| [mixed-flush-nodes-expire-nothing](mixed-flush-nodes-expire-nothing.md) | Flush nodes of two releases left the expiry to each other | Fixed |
| [missed-erasure-has-no-alert](missed-erasure-has-no-alert.md) | A missed erasure deadline raised no alert | Fixed |
| [tombstones-outlast-their-bound](tombstones-outlast-their-bound.md) | Tombstones outlasted their bound after a restart or a lowered retention | Fixed |
| [status-forgets-corrupt-segment](status-forgets-corrupt-segment.md) | The status forgot a corrupt live segment after 10 s | Fixed |
| [corrupt-term-file-crash](corrupt-term-file-crash.md) | A corrupt term file ended a query node | Fixed |
| [corrupt-position-count](corrupt-position-count.md) | A corrupt position made a count include a deleted row | Fixed |
| [words-beside-narrow-spaces](words-beside-narrow-spaces.md) | Keyword searches missed words beside a narrow space or an emoji | Fixed |
| [long-words-match-by-prefix](long-words-match-by-prefix.md) | Long words matched by their first 128 bytes | Fixed |
| [unspaced-scripts-match-by-letters](unspaced-scripts-match-by-letters.md) | Thai, Chinese and hiragana matched by single letters | Fixed |
| [superseded-rows-skew-rare-words](superseded-rows-skew-rare-words.md) | Updates of a counter reordered the hits of a rare word | Fixed |
| [mean-length-of-superseded-rows](mean-length-of-superseded-rows.md) | BM25 used the lengths of superseded rows | Fixed |
| [facet-ties-of-dates](facet-ties-of-dates.md) | Tied facet values that resembled dates came last | Fixed |
| [declared-strings-sort-as-times](declared-strings-sort-as-times.md) | An attribute declared as a string sorted by times | Fixed |
| [mirror-empties-only-copy](mirror-empties-only-copy.md) | A mirror emptied the only good copy | Fixed |
| [write-state-changed-late](write-state-changed-late.md) | A switch, a recovery or a late call left two writable copies, or none | Fixed |
| [switch-without-flush](switch-without-flush.md) | A switch lost rows that a flush had confirmed | Fixed |
| [write-repeated-across-switch](write-repeated-across-switch.md) | A resent or late write applied again across a switch | Open between clusters and after a purge |
| [partitioned-gateway-reads-retired](partitioned-gateway-reads-retired.md) | A gateway without meta nodes served a retired collection | Fixed |
| [retired-collection-answers](retired-collection-answers.md) | A retired collection answered as if it were current | Fixed |
| [standby-with-other-settings](standby-with-other-settings.md) | A standby had another metric or outdated indexes | Fixed |
| [switch-strands-writes](switch-strands-writes.md) | Writes stayed refused after a switch, and nothing reported a stopped mirror | Fixed |
| [failback-with-alias](failback-with-alias.md) | The manual's failback and change of model failed | Fixed |
| [switch-alias-escapes-scope](switch-alias-escapes-scope.md) | A scoped key gave itself a lasting alias | Fixed |
| [recover-gives-up-running-node](recover-gives-up-running-node.md) | A recovery gave up a running log node | Fixed |
| [flush-node-on-store-copy](flush-node-on-store-copy.md) | A flush node sealed into a copy of the store | Fixed |
| [backup-target-as-store](backup-target-as-store.md) | A backup target became a cluster's store | Fixed |
| [dev-copy-shares-store](dev-copy-shares-store.md) | A copied `dev` directory shared its original's store, and nodes outlived `dev` | Fixed |
| [facet-after-aborted-read](facet-after-aborted-read.md) | A corrupt term file failed concurrent facet counts | Fixed |
| [stale-gateway-refuses-valid-search](stale-gateway-refuses-valid-search.md) | A gateway without meta nodes called valid searches invalid | Fixed |
| [import-skipped-unwritten-rows](import-skipped-unwritten-rows.md) | A repeated import skipped rows that it had never written | Fixed |
| [import-missing-checkpoint](import-missing-checkpoint.md) | A repeated import took a missing checkpoint for a first import | Fixed |
| [import-rewrote-known-rows](import-rewrote-known-rows.md) | A repeated import wrote known rows again | Fixed |
| [import-resent-written-rows](import-resent-written-rows.md) | An overloaded import wrote rows twice | Fixed |
| [import-records-memory](import-records-memory.md) | Listing import records exhausted a meta node's memory | Fixed |
| [import-duckdb-null-array](import-duckdb-null-array.md) | A null array of DuckDB shifted the values of later rows | Fixed |
| [import-unannotated-parquet-types](import-unannotated-parquet-types.md) | Times of arrow-rs and bool8 columns were imported as numbers | Fixed |
| [import-upgrade-changed-conversion](import-upgrade-changed-conversion.md) | A repeat after the upgrade rewrote the rows of an unchanged Parquet file | Fixed |
| [import-unrecorded-repeat](import-unrecorded-repeat.md) | A repeat without writes left its input unrecorded | Fixed |
| [import-upgrade-refused-repeats](import-upgrade-refused-repeats.md) | An unchanged import of 7578b9bf was refused or slow after the upgrade | Fixed |
| [import-refused-usual-inputs](import-refused-usual-inputs.md) | Plain imports were refused after a new retention or a large import | Fixed |
| [import-refused-rewrites](import-refused-rewrites.md) | Imports with `--skip-rows` were refused, or could not be continued | Fixed |
| [import-history-size-limit](import-history-size-limit.md) | A full import history forgets inputs | Open |
| [import-rollback-during-run](import-rollback-during-run.md) | A repeat can skip rows that a rollback has lost | Open |
| [import-skip-rows-subset](import-skip-rows-subset.md) | A repeat undoes deletes after `--skip-rows` has imported a subset of its rows | Open |
| [import-upgrade-omitted-rows](import-upgrade-omitted-rows.md) | Rows that a checkpoint of 7578b9bf omits look like added rows | Open |
| [abandoned-call-not-fenced](abandoned-call-not-fenced.md) | An abandoned call undid the same client's later write | Fixed |
| [paused-gateway-without-ticket](paused-gateway-without-ticket.md) | A write without a ticket applied again after its gateway's pause | Fixed |
| [refused-resends-apply-twice](refused-resends-apply-twice.md) | Refused resends let a request ID expire | Open |
| [filter-delete-retry-age](filter-delete-retry-age.md) | A delete by filter ignored its retry age | Fixed |
| [python-long-call-resend](python-long-call-resend.md) | The resend of a long Python call wrote its first rows again | Fixed |
| [python-scan-versions](python-scan-versions.md) | Python's scan with vectors returned no versions | Fixed |
| [reembed-late-write](reembed-late-write.md) | reembed.py revived a row, or kept a higher version | Fixed |
| [openapi-nulls](openapi-nulls.md) | Responses violated the OpenAPI file | Fixed |
| [without-retries-waits](without-retries-waits.md) | A write with WithoutRetries waited in the client | Fixed |
| [ready-without-rebuilt-words](ready-without-rebuilt-words.md) | A paused query node was ready without a rebuilt text index | Fixed |
| [excluded-keywords-cost](excluded-keywords-cost.md) | Excluding 200 keywords read the collection 200 times | Fixed |
| [hybrid-groups-truncated](hybrid-groups-truncated.md) | A grouped hybrid search returned half of its hits | Fixed |
| [truncated-rank-by-claims-exact](truncated-rank-by-claims-exact.md) | A truncated `rank_by` said that it was exact | Fixed |
| [recall-meter-hides-misses](recall-meter-hides-misses.md) | The recall meter hid or ignored the misses of four kinds of search | Fixed |
| [recall-feedback-causes-scans](recall-feedback-causes-scans.md) | Recall feedback could turn searches into exact scans at any size | Fixed |
| [recall-of-short-rows](recall-of-short-rows.md) | Under `l2`, the index missed a few short rows | Fixed |
| [closed-groups-of-remote-queries](closed-groups-of-remote-queries.md) | Among large shoots, a few searches lost most neighbors in rescoring | Fixed |
| [search-by-hot-key-never-ends](search-by-hot-key-never-ends.md) | A search by a frequently rewritten key repeated until its deadline | Fixed |
| [hung-query-disk](hung-query-disk.md) | A query node with a hung disk kept its reads | Open |
| [log-leader-without-meta](log-leader-without-meta.md) | A log node keeps leading without meta nodes | Open |
| [log-leader-without-new-connections](log-leader-without-new-connections.md) | A log node keeps leading although it accepts no connection | Open |
| [stalled-training-downloads](stalled-training-downloads.md) | Stalled downloads on one flush node block a training | Open |
| [ready-without-service](ready-without-service.md) | Nodes that serve nothing pass `/readyz` | Open |
| [alert-ignores-caller-timeouts](alert-ignores-caller-timeouts.md) | An alert ignores HTTP calls that end at their caller's timeout | Open |
| [segment-downloads-restart](segment-downloads-restart.md) | Slow or stalled segment downloads restart at offset 0 | Open |
| [credential-process-hangs](credential-process-hangs.md) | A hung `credential_process` stops all S3 requests | Open |
| [aws-profile-syntax](aws-profile-syntax.md) | Valid AWS profiles are misread | Open |
| [meta-peers-use-http-proxy](meta-peers-use-http-proxy.md) | Meta nodes send their replication to `HTTP_PROXY` | Open |
| [proxy-403-stops-meta-nodes](proxy-403-stops-meta-nodes.md) | A proxy's 403 makes meta nodes give up intact disks | Open |
| [stalled-meta-peer-connections](stalled-meta-peer-connections.md) | Meta nodes never replace connections that a proxy has stalled | Open |
| [corrupt-manifest-stops-rebuild](corrupt-manifest-stops-rebuild.md) | One corrupt manifest copy stops the rebuild of all metadata | Open |
| [rebuild-after-second-bootstrap](rebuild-after-second-bootstrap.md) | A log node of a second bootstrap blocks the rebuild | Open |
| [recover-hangs-after-rebuild](recover-hangs-after-rebuild.md) | `recover` hangs after a rebuild of the metadata | Open |
| [status-names-useless-remedy](status-names-useless-remedy.md) | The status names `declare-lost` where only `recover` helps | Open |
| [quarantine-fills-log-disk](quarantine-fills-log-disk.md) | A quarantined WAL keeps the space that its replacement needs | Open |
| [intact-zones-wait](intact-zones-wait.md) | Two intact zones wait for an operator | Open |
| [rebuild-exceeds-timeout](rebuild-exceeds-timeout.md) | A rebuild of 1,000 collections exceeds its timeout on S3 | Open |
| [declaration-uses-old-addresses](declaration-uses-old-addresses.md) | `declare-lost` calls the former addresses of log nodes | Open |
| [learner-misses-rebuild](learner-misses-rebuild.md) | A meta node that is catching up misses a rebuild | Open |
| [large-packets-stop-seals](large-packets-stop-seals.md) | A node that loses only large packets stops seals | Open |
| [canceled-switch-undoes-demotion](canceled-switch-undoes-demotion.md) | A canceled switch promoted a source that had been demoted | Fixed |
| [outage-after-switch-back](outage-after-switch-back.md) | A log restart failed new writes long after a switch back | Fixed |
| [switch-waits-for-recall](switch-waits-for-recall.md) | A switch waited for a recall measurement under its fence | Fixed |
| [standby-keeps-attribute-types](standby-keeps-attribute-types.md) | A standby followed a switch to other attribute types | Fixed |
| [rebuild-revives-deleted-snapshot](rebuild-revives-deleted-snapshot.md) | A rebuild gave two snapshots one name | Fixed |
| [reinserted-keys-memory](reinserted-keys-memory.md) | Reinserted keys kept the memory of their tombstones | Fixed |
| [term-memtables-memory](term-memtables-memory.md) | The term memtables of many collections exceeded the memory limit | Fixed |
| [read-buffers-memory](read-buffers-memory.md) | Waiting counts and running searches exceeded the memory limit | Fixed |
| [batch-refused-on-idle-node](batch-refused-on-idle-node.md) | One batch search on an idle query node was refused | Fixed |
| [unready-with-skipped-rows](unready-with-skipped-rows.md) | A query node that restarted under writes stayed unready | Fixed |
| [feed-waits-memory](feed-waits-memory.md) | Waits for changes exceeded a gateway's memory limit | Fixed |
| [first-filter-refuses-searches](first-filter-refuses-searches.md) | A first filter, or one on absent attributes, refused other searches | Fixed |
| [switch-without-terms](switch-without-terms.md) | A switch moved all filters to a target without terms | Fixed |
| [codes-dropped-without-successor](codes-dropped-without-successor.md) | Working codes were dropped without a successor | Fixed |
| [facet-refused-during-build](facet-refused-during-build.md) | A facet gets a final 400 while its terms are being built | Open |
| [facet-limit-shrinks-with-nodes](facet-limit-shrinks-with-nodes.md) | The limit on a facet's values shrinks with the node count | Open |
| [hybrid-refused-below-response-limit](hybrid-refused-below-response-limit.md) | A hybrid search is refused below the response limit | Open |
| [ordered-scan-ignores-range](ordered-scan-ignores-range.md) | An ordered page reads far more than its rows if a range filters its attribute | Open |
| [text-search-on-full-disk](text-search-on-full-disk.md) | Text searches time out on a nearly full disk | Open |
| [conditional-write-exceeds-read-limit](conditional-write-exceeds-read-limit.md) | A small conditional write gets a 400 if its stored rows exceed 64 MiB | Open |
| [repair-refuses-searches](repair-refuses-searches.md) | Moves of query replicas refuse searches | Open |
| [restart-waits-for-terms](restart-waits-for-terms.md) | After a power loss, all reads wait for the term index | Open |
| [refusals-outlast-cut](refusals-outlast-cut.md) | Gateways avoid a returned query node beside a saturated mirror | Open |
| [counts-bypass-search-gate](counts-bypass-search-gate.md) | Excess counts delay or refuse other reads | Open |
| [text-insert-stalls-others](text-insert-stalls-others.md) | One large text insert delays all collections | Open |
| [versioned-inserts-refuse-deletes](versioned-inserts-refuse-deletes.md) | Excess versioned inserts refuse deletes | Open |
| [absent-attributes-slow-writes](absent-attributes-slow-writes.md) | Filters on absent attributes slow all writes for a week | Open |
| [term-files-exhaust-mappings](term-files-exhaust-mappings.md) | Term files use up the mappings that segments need | Open |
| [reset-instead-of-refusal](reset-instead-of-refusal.md) | A refused HTTP insert can end in a reset instead of 429 | Open |
| [http-refusals-lower-goodput](http-refusals-lower-goodput.md) | Refused HTTP inserts lower a gateway's goodput | Open |
| [many-collections-restart-slowly](many-collections-restart-slowly.md) | Calls fail for seconds after a restart with 1,000 collections | Open |
| [recall-of-slightly-short-rows](recall-of-slightly-short-rows.md) | The index misses a few rows that are slightly short, or near the mean direction | Open |
| [producer-refused-after-failover](producer-refused-after-failover.md) | Writes with a request ID failed after a failover to an older cluster | Fixed |
| [write-waits-for-blocked-worker](write-waits-for-blocked-worker.md) | A Python write waited forever for the worker of an interrupted call | Fixed |
| [log-outage-forgets-request-id](log-outage-forgets-request-id.md) | A log outage let a request ID expire | Fixed |
| [failing-resend-renews-one-request](failing-resend-renews-one-request.md) | A failing resend of a large Python call renewed only its first request | Fixed |
| [switch-loses-call-progress](switch-loses-call-progress.md) | A switch lost the progress record of a long Python call | Fixed |
| [slow-resend-expires-last-request](slow-resend-expires-last-request.md) | A slow resend of a Python call makes the next one fail | Open |
| [nested-cancellation-is-not-fenced](nested-cancellation-is-not-fenced.md) | A canceled write in four task groups can undo a later one | Open |
| [signal-leaks-grpc-lock](signal-leaks-grpc-lock.md) | An exception from a signal handler can leave a Python client unusable | Open |
| [mirror-settings-of-a-dropped-source](mirror-settings-of-a-dropped-source.md) | A mirror named the wrong cause if its source was dropped while it copied settings | Fixed |
