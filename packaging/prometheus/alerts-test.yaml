# Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: healthy cluster
    interval: 15s
    input_series:
      - {series: 'up{job="candor", instance="a"}', values: 1x80}
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="0"}', values: 0.3x80}
      - {series: 'candor_edge_requests_total{result="hit"}', values: 0+10000x80}
      - {series: 'candor_edge_requests_total{result="refused"}', values: 0+1x80}
      - {series: 'candor_origin_state{state="rolled_back"}', values: 0x80}
      - {series: 'candor_origin_leaderships_total', values: 0x60 1x20}
      - {series: 'candor_certificate_expiry_timestamp_seconds', values: 9000000x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: one dead shard
    interval: 15s
    input_series:
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="0"}', values: 0+15x80}
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="1"}', values: 0.1x80}
      - {series: 'candor_origin_state{state="rolled_back"}', values: 1x80}
      - {series: 'candor_edge_requests_total{result="hit"}', values: 0+100x80}
      - {series: 'candor_edge_requests_total{result="refused"}', values: 0+1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CandorShardUnavailable"}', value: 1}
          - {labels: '{alertname="CandorStoreRolledBack"}', value: 1}
          - {labels: '{alertname="CandorReadsRefused"}', value: 1}
  - name: one edge cut off and one far away
    interval: 15s
    input_series:
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="0"}', values: 0+15x80}
      - {series: 'candor_edge_lease_age_seconds{instance="b", shard="0"}', values: 0.7x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CandorEdgeCutOff"}', value: 1}
          - {labels: '{alertname="CandorLeaseAgeHigh"}', value: 1}
  - name: unhealthy nodes
    interval: 15s
    input_series:
      - {series: 'up{job="candor", instance="a"}', values: 0x80}
      - {series: 'candor_origin_commit_seconds_bucket{le="0.128"}', values: 0+90x80}
      - {series: 'candor_origin_commit_seconds_bucket{le="+Inf"}', values: 0+100x80}
      - {series: 'candor_origin_leaderships_total', values: 0+1x80}
      - {series: 'candor_mesh_thread_stall_seconds', values: 5x80}
      - {series: 'candor_mesh_errors_total{reason="refused_peer"}', values: 0+1x80}
      - {series: 'candor_certificate_expiry_timestamp_seconds', values: 86400x80}
      - {series: 'candor_edge_unordered_snapshots_total', values: 0+1x80}
      - {series: 'candor_postgres_standby_missing', values: 1x80}
      - {series: 'candor_postgres_fence_age_seconds', values: 2x80}
      - {series: 'candor_postgres_withheld_tables', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CandorNodeDown"}', value: 1}
          - {labels: '{alertname="CandorCommitsSlow"}', value: 1}
          - {labels: '{alertname="CandorLeaderUnstable"}', value: 1}
          - {labels: '{alertname="CandorMeshThreadStalled"}', value: 1}
          - {labels: '{alertname="CandorPeersRefused"}', value: 1}
          - {labels: '{alertname="CandorCertificateExpiring"}', value: 1}
          - {labels: '{alertname="CandorPostgresBehind"}', value: 1}
          - {labels: '{alertname="CandorTableWithheld"}', value: 1}
          - {labels: '{alertname="CandorCommitOrderLost"}', value: 1}
          - {labels: '{alertname="CandorStandbyMissing"}', value: 1}
