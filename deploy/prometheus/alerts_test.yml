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
