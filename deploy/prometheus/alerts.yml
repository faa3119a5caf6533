# docs/monitoring.md has the runbook of each alert. Scrape each cluster as one job.
# A range needs two samples, so each spans at least three of Prometheus's default scrape intervals (1 minute).
groups:
  - name: veclog
    rules:
      - alert: VeclogClusterDown
        # Every node exports this metric. The last term covers a cluster that has not been scraped for a week, or ever.
        expr: (count by (job) (last_over_time(veclog_memory_limit_bytes[7d])) unless count by (job) (veclog_memory_limit_bytes)) or absent(last_over_time(veclog_memory_limit_bytes[7d]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node of the cluster can be scraped"
          runbook: docs/monitoring.md#veclogclusterdown
      - alert: VeclogNodeDown
        expr: max by (job, node, role) (veclog_cluster_node_live) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} node {{ $labels.node }} has no lease"
          runbook: docs/monitoring.md#veclognodedown
      - alert: VeclogMetadataUnreachable
        expr: veclog_metadata_reachable == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no quorum of meta nodes"
          runbook: docs/monitoring.md#veclogmetadataunreachable
      - alert: VeclogMetadataDiverged
        expr: veclog_metadata_foreign_cluster + veclog_metadata_revision_regressed > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} ignores its meta nodes"
          runbook: docs/monitoring.md#veclogmetadatadiverged
      - alert: VeclogMetadataNearQuota
        expr: veclog_meta_database_bytes > 0.5 * veclog_meta_database_quota_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The etcd database of {{ $labels.instance }} is above half its quota"
          runbook: docs/monitoring.md#veclogmetadatanearquota
      - alert: VeclogCollectionUnplaced
        expr: max by (job) (veclog_cluster_unplaced_collections) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A collection has no placement"
          runbook: docs/monitoring.md#veclogcollectionunplaced
      - alert: VeclogMirrorStopped
        expr: max by (job) (veclog_cluster_stopped_mirrors) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A mirror has stopped"
          runbook: docs/monitoring.md#veclogmirrorstopped
      - alert: VeclogMovesStuck
        expr: max by (job) (veclog_cluster_moves) > 0 and sum by (job) (increase(veclog_coordinator_placement_writes_total[30m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No replica move has finished for 30 minutes"
          runbook: docs/monitoring.md#veclogmovesstuck
      - alert: VeclogWritesRefused
        expr: sum by (job, reason) (rate(veclog_log_refused_rows_total[3m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Log nodes refuse writes: {{ $labels.reason }}"
          runbook: docs/monitoring.md#veclogwritesrefused
      - alert: VeclogRequestsFailing
        expr: sum by (job, method) (rate(veclog_gateway_request_errors_total{code=~"Unavailable|DeadlineExceeded|ResourceExhausted|Internal"}[3m])) > 0.01 * sum by (job, method) (rate(veclog_gateway_request_duration_seconds_count[3m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of {{ $labels.method }} calls fail"
          runbook: docs/monitoring.md#veclogrequestsfailing
      - alert: VeclogLogDiskLow
        expr: veclog_log_free_disk_bytes < 10 * 2^30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10 GiB of free disk"
          runbook: docs/monitoring.md#vecloglogdisklow
      - alert: VeclogLogDiskHung
        expr: veclog_log_pending_write_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "A disk write of {{ $labels.instance }} hangs"
          runbook: docs/monitoring.md#vecloglogdiskhung
      - alert: VeclogLogPeersUnstable
        expr: increase(veclog_log_peer_failures_total[15m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing its log peers"
          runbook: docs/monitoring.md#vecloglogpeersunstable
      - alert: VeclogFlushFailing
        expr: rate(veclog_flush_failures_total[3m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps failing to {{ $labels.operation }}"
          runbook: docs/monitoring.md#veclogflushfailing
      - alert: VeclogSealingStalled
        expr: min_over_time(veclog_flush_buffer_bytes[5m]) > 64 * 2^20 and increase(veclog_flush_seals_total[5m]) == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds rows but has sealed nothing for 5 minutes"
          runbook: docs/monitoring.md#veclogsealingstalled
      - alert: VeclogCorruptObject
        expr: increase(veclog_flush_corrupt_objects_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} read an object that failed its checksum"
          runbook: docs/monitoring.md#veclogcorruptobject
      - alert: VeclogDamagedCacheFile
        expr: increase(veclog_query_damaged_files_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a mapped file that changed after it was verified"
          runbook: docs/monitoring.md#veclogdamagedcachefile
      - alert: VeclogCompactionBehind
        expr: veclog_flush_max_shard_segments > 128
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A shard of {{ $labels.instance }} has over 128 segments"
          runbook: docs/monitoring.md#veclogcompactionbehind
      - alert: VeclogErasureOverdue
        expr: veclog_flush_erasure_delay_seconds > 0 or veclog_log_erasure_delay_seconds > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has missed an erasure deadline"
          runbook: docs/monitoring.md#veclogerasureoverdue
      - alert: VeclogQueryShardsStale
        expr: veclog_query_stale_shards > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has shards that cannot answer reads"
          runbook: docs/monitoring.md#veclogqueryshardsstale
      - alert: VeclogQueryMemoryLow
        expr: veclog_query_index_bytes > 0.8 * veclog_query_index_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The key indexes of {{ $labels.instance }} are near their memory limit"
          runbook: docs/monitoring.md#veclogquerymemorylow
      - alert: VeclogRecallLow
        expr: >
          (
            sum by (job, collection, kind) (increase(veclog_gateway_recall_target_total[1h]))
            - sum by (job, collection, kind) (increase(veclog_gateway_recall_measured_total[1h]))
          ) / (sum by (job, collection, kind) (increase(veclog_gateway_recall_samples_total{kind!="stored_rows"}[1h])) >= 50) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} searches of collection {{ $labels.collection }} miss their target recall"
          runbook: docs/monitoring.md#veclogrecalllow
      - alert: VeclogCertificateExpiring
        expr: veclog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/monitoring.md#veclogcertificateexpiring
