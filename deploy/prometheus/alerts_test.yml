rule_files: [alerts.yml]
tests:
  - name: a node is down only if no meta node sees its lease
    interval: 1m
    input_series:
      - {series: 'veclog_cluster_node_live{job="v", instance="m0", node="log-0", role="log"}', values: 0x5}
      - {series: 'veclog_cluster_node_live{job="v", instance="m1", node="log-0", role="log"}', values: 1 1 1 0 0 0}
    alert_rule_test:
      - {alertname: VeclogNodeDown, eval_time: 2m}
      - alertname: VeclogNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: v, node: log-0, role: log, severity: warning}
            exp_annotations: {summary: log node log-0 has no lease, runbook: "docs/monitoring.md#veclognodedown"}
  - name: moves are stuck only once placements stop changing
    interval: 1m
    input_series:
      - {series: 'veclog_cluster_moves{job="v", role="query"}', values: 4x90}
      - {series: 'veclog_coordinator_placement_writes_total{job="v"}', values: 0+1x40 40x50}
    alert_rule_test:
      - {alertname: VeclogMovesStuck, eval_time: 60m}
      - alertname: VeclogMovesStuck
        eval_time: 80m
        exp_alerts:
          - exp_labels: {job: v, severity: warning}
            exp_annotations: {summary: No replica move has finished for 30 minutes, runbook: "docs/monitoring.md#veclogmovesstuck"}
  - name: sealing is stalled on a node with rows, not on an idle one
    interval: 1m
    input_series:
      - {series: 'veclog_flush_buffer_bytes{instance="idle"}', values: 0x10}
      - {series: 'veclog_flush_seals_total{instance="idle"}', values: 7x10}
      - {series: 'veclog_flush_buffer_bytes{instance="stalled"}', values: 1000000000x10}
      - {series: 'veclog_flush_seals_total{instance="stalled"}', values: 7x10}
    alert_rule_test:
      - alertname: VeclogSealingStalled
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: stalled, severity: critical}
            exp_annotations: {summary: stalled holds rows but has sealed nothing for 5 minutes, runbook: "docs/monitoring.md#veclogsealingstalled"}
  - name: a cluster that was never scraped is down
    alert_rule_test:
      - alertname: VeclogClusterDown
        eval_time: 3m
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: {summary: "No node of the cluster can be scraped", runbook: "docs/monitoring.md#veclogclusterdown"}}]
  # In each of the following, a fault starts in the sixth minute. The scrape interval is the default, 1 minute.
  - interval: 1m
    input_series:
      - {series: 'veclog_memory_limit_bytes{job="down", instance="a"}', values: 1x5 stale}
      - {series: 'veclog_memory_limit_bytes{job="up", instance="b"}', values: 1x5 stale}
      - {series: 'veclog_memory_limit_bytes{job="up", instance="c"}', values: 1x60}
    alert_rule_test:
      - {alertname: VeclogClusterDown, eval_time: 5m}
      - alertname: VeclogClusterDown
        eval_time: 8m
        exp_alerts: [{exp_labels: {job: down, severity: critical}, exp_annotations: {summary: "No node of the cluster can be scraped", runbook: "docs/monitoring.md#veclogclusterdown"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_metadata_reachable{instance="n"}', values: 1x5 0x60}
    alert_rule_test:
      - {alertname: VeclogMetadataUnreachable, eval_time: 5m}
      - alertname: VeclogMetadataUnreachable
        eval_time: 7m
        exp_alerts: [{exp_labels: {instance: n, severity: critical}, exp_annotations: {summary: "n reaches no quorum of meta nodes", runbook: "docs/monitoring.md#veclogmetadataunreachable"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_metadata_foreign_cluster{instance="n"}', values: 0x60}
      - {series: 'veclog_metadata_revision_regressed{instance="n"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: VeclogMetadataDiverged, eval_time: 5m}
      - alertname: VeclogMetadataDiverged
        eval_time: 6m
        exp_alerts: [{exp_labels: {instance: n, severity: critical}, exp_annotations: {summary: "n ignores its meta nodes", runbook: "docs/monitoring.md#veclogmetadatadiverged"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_meta_database_bytes{instance="n"}', values: 1x5 6x60}
      - {series: 'veclog_meta_database_quota_bytes{instance="n"}', values: 10x60}
    alert_rule_test:
      - {alertname: VeclogMetadataNearQuota, eval_time: 5m}
      - alertname: VeclogMetadataNearQuota
        eval_time: 16m
        exp_alerts: [{exp_labels: {instance: n, severity: warning}, exp_annotations: {summary: "The etcd database of n is above half its quota", runbook: "docs/monitoring.md#veclogmetadatanearquota"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_cluster_unplaced_collections{instance="n"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: VeclogCollectionUnplaced, eval_time: 5m}
      - alertname: VeclogCollectionUnplaced
        eval_time: 7m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A collection has no placement", runbook: "docs/monitoring.md#veclogcollectionunplaced"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_cluster_stopped_mirrors{instance="n"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: VeclogMirrorStopped, eval_time: 7m}
      - alertname: VeclogMirrorStopped
        eval_time: 8m
        exp_alerts: [{exp_labels: {severity: warning}, exp_annotations: {summary: "A mirror has stopped", runbook: "docs/monitoring.md#veclogmirrorstopped"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_log_refused_rows_total{reason="disk_space"}', values: 0x4 0+9x60}
      - {series: 'veclog_log_refused_rows_total{reason="queue"}', values: 0x5 9x60}
    alert_rule_test:
      - {alertname: VeclogWritesRefused, eval_time: 5m}
      - alertname: VeclogWritesRefused
        eval_time: 9m
        exp_alerts: [{exp_labels: {reason: disk_space, severity: critical}, exp_annotations: {summary: "Log nodes refuse writes: disk_space", runbook: "docs/monitoring.md#veclogwritesrefused"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_gateway_request_errors_total{method="Insert", code="ResourceExhausted"}', values: _x6 9+9x60}
      - {series: 'veclog_gateway_request_duration_seconds_count{method="Insert"}', values: 0x60}
    alert_rule_test:
      - {alertname: VeclogRequestsFailing, eval_time: 5m}
      - alertname: VeclogRequestsFailing
        eval_time: 10m
        exp_alerts: [{exp_labels: {method: Insert, severity: critical}, exp_annotations: {summary: "Over 1% of Insert calls fail", runbook: "docs/monitoring.md#veclogrequestsfailing"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_log_free_disk_bytes{instance="n"}', values: 2e10x5 1e9x60}
    alert_rule_test:
      - {alertname: VeclogLogDiskLow, eval_time: 5m}
      - alertname: VeclogLogDiskLow
        eval_time: 8m
        exp_alerts: [{exp_labels: {instance: n, severity: warning}, exp_annotations: {summary: "n has under 10 GiB of free disk", runbook: "docs/monitoring.md#vecloglogdisklow"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_log_pending_write_seconds{instance="n"}', values: 0x5 30+60x60}
    alert_rule_test:
      - {alertname: VeclogLogDiskHung, eval_time: 5m}
      - alertname: VeclogLogDiskHung
        eval_time: 6m
        exp_alerts: [{exp_labels: {instance: n, severity: critical}, exp_annotations: {summary: "A disk write of n hangs", runbook: "docs/monitoring.md#vecloglogdiskhung"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_log_peer_failures_total{instance="n"}', values: 0x4 0+9x60}
    alert_rule_test:
      - {alertname: VeclogLogPeersUnstable, eval_time: 5m}
      - alertname: VeclogLogPeersUnstable
        eval_time: 7m
        exp_alerts: [{exp_labels: {instance: n, severity: warning}, exp_annotations: {summary: "n keeps losing its log peers", runbook: "docs/monitoring.md#vecloglogpeersunstable"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_flush_failures_total{instance="n", operation="upload"}', values: _x6 9+9x60}
    alert_rule_test:
      - {alertname: VeclogFlushFailing, eval_time: 5m}
      - alertname: VeclogFlushFailing
        eval_time: 10m
        exp_alerts: [{exp_labels: {instance: n, operation: upload, severity: critical}, exp_annotations: {summary: "n keeps failing to upload", runbook: "docs/monitoring.md#veclogflushfailing"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_flush_corrupt_objects_total{instance="n"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: VeclogCorruptObject, eval_time: 5m}
      - alertname: VeclogCorruptObject
        eval_time: 6m
        exp_alerts: [{exp_labels: {instance: n, severity: critical}, exp_annotations: {summary: "n read an object that failed its checksum", runbook: "docs/monitoring.md#veclogcorruptobject"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_query_damaged_files_total{instance="n"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: VeclogDamagedCacheFile, eval_time: 5m}
      - alertname: VeclogDamagedCacheFile
        eval_time: 6m
        exp_alerts: [{exp_labels: {instance: n, severity: critical}, exp_annotations: {summary: "n found a mapped file that changed after it was verified", runbook: "docs/monitoring.md#veclogdamagedcachefile"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_flush_max_shard_segments{instance="n"}', values: 9x5 200x60}
    alert_rule_test:
      - {alertname: VeclogCompactionBehind, eval_time: 5m}
      - alertname: VeclogCompactionBehind
        eval_time: 36m
        exp_alerts: [{exp_labels: {instance: n, severity: warning}, exp_annotations: {summary: "A shard of n has over 128 segments", runbook: "docs/monitoring.md#veclogcompactionbehind"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_flush_erasure_delay_seconds{instance="f"}', values: 0x5 4000x60}
      - {series: 'veclog_log_erasure_delay_seconds{instance="l"}', values: 0x5 4000x60}
    alert_rule_test:
      - {alertname: VeclogErasureOverdue, eval_time: 5m}
      - alertname: VeclogErasureOverdue
        eval_time: 12m
        exp_alerts:
          - {exp_labels: {instance: f, severity: warning}, exp_annotations: {summary: "f has missed an erasure deadline", runbook: "docs/monitoring.md#veclogerasureoverdue"}}
          - {exp_labels: {instance: l, severity: warning}, exp_annotations: {summary: "l has missed an erasure deadline", runbook: "docs/monitoring.md#veclogerasureoverdue"}}
  - interval: 1m
    input_series:
      - {series: 'veclog_query_stale_shards{instance="n"}', values: 0x5 1x60}
    alert_rule_test:
      - {alertname: VeclogQueryShardsStale, eval_time: 5m}
      - alertname: VeclogQueryShardsStale
        eval_time: 16m
        exp_alerts: [{exp_labels: {instance: n, severity: warning}, exp_annotations: {summary: "n has shards that cannot answer reads", runbook: "docs/monitoring.md#veclogqueryshardsstale"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_query_index_bytes{instance="n"}', values: 1x5 9x60}
      - {series: 'veclog_query_index_limit_bytes{instance="n"}', values: 10x60}
    alert_rule_test:
      - {alertname: VeclogQueryMemoryLow, eval_time: 5m}
      - alertname: VeclogQueryMemoryLow
        eval_time: 11m
        exp_alerts: [{exp_labels: {instance: n, severity: warning}, exp_annotations: {summary: "The key indexes of n are near their memory limit", runbook: "docs/monitoring.md#veclogquerymemorylow"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_certificate_expiry_timestamp_seconds{instance="n"}', values: 1e9x5 1e6x60}
    alert_rule_test:
      - {alertname: VeclogCertificateExpiring, eval_time: 5m}
      - alertname: VeclogCertificateExpiring
        eval_time: 6m
        exp_alerts: [{exp_labels: {instance: n, severity: warning}, exp_annotations: {summary: "A certificate of n expires within 30 days", runbook: "docs/monitoring.md#veclogcertificateexpiring"}}]
  - interval: 1m
    input_series:
      - {series: 'veclog_gateway_recall_samples_total{job="j",instance="n",collection="c",kind="filtered"}', values: 0+10x60}
      - {series: 'veclog_gateway_recall_target_total{job="j",instance="n",collection="c",kind="filtered"}', values: 0+9.5x60}
      - {series: 'veclog_gateway_recall_measured_total{job="j",instance="n",collection="c",kind="filtered"}', values: 0+8x60}
      # These meet a target of their own.
      - {series: 'veclog_gateway_recall_samples_total{job="j",instance="n",collection="c",kind="unfiltered"}', values: 0+10x60}
      - {series: 'veclog_gateway_recall_target_total{job="j",instance="n",collection="c",kind="unfiltered"}', values: 0+8x60}
      - {series: 'veclog_gateway_recall_measured_total{job="j",instance="n",collection="c",kind="unfiltered"}', values: 0+8x60}
      # These are too few.
      - {series: 'veclog_gateway_recall_samples_total{job="j",instance="n",collection="c",kind="grouped"}', values: 0+1x60}
      - {series: 'veclog_gateway_recall_target_total{job="j",instance="n",collection="c",kind="grouped"}', values: 0+0.95x60}
      - {series: 'veclog_gateway_recall_measured_total{job="j",instance="n",collection="c",kind="grouped"}', values: 0+0.5x60}
    alert_rule_test:
      - {alertname: VeclogRecallLow, eval_time: 10m}
      - alertname: VeclogRecallLow
        eval_time: 30m
        exp_alerts: [{exp_labels: {job: j, collection: c, kind: filtered, severity: warning}, exp_annotations: {summary: "The filtered searches of collection c miss their target recall", runbook: "docs/monitoring.md#veclogrecalllow"}}]
