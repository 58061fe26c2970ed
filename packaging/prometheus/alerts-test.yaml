# One incident for each rule, in which no other rule fires. Run with: promtool test rules alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a healthy cluster
    interval: 15s
    input_series:
      - {series: 'up{job="candor", instance="a"}', values: 1x80}
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="0"}', values: 0.3x80}
      - {series: 'candor_edge_requests_total{result="hit"}', values: 0+10000x80}
      - {series: 'candor_edge_requests_total{result="refused"}', values: 0+1x80}
      - {series: 'candor_node_ready{instance="o"}', values: 1x78 0 1}
      - {series: 'candor_origin_state{instance="o", state="rolled_back"}', values: 0x80}
      - {series: 'candor_origin_store_failed', values: 0x80}
      - {series: 'candor_origin_leaderships_total', values: 0x60 1x20}
      - {series: 'candor_certificate_file_expiry_timestamp_seconds', values: 9000000x80}
      - {series: 'candor_edge_settings{instance="a", release="1", edge_region="eu", routes="r", upstreams="u", access="x"}', values: 1x80}
      - {series: 'candor_edge_settings{instance="b", release="1", edge_region="us", routes="r", upstreams="v", access="x"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: a dead node
    interval: 15s
    input_series:
      - {series: 'up{job="candor", instance="a"}', values: 1x60 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorNodeDown"}', value: 1}]
  - name: a dead shard
    interval: 15s
    input_series:
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="0"}', values: 0+15x80}
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="1"}', values: 0.1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorShardUnavailable"}', value: 1}]
  - name: an edge that is cut off
    interval: 15s
    input_series:
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="0"}', values: 0+15x80}
      - {series: 'candor_edge_lease_age_seconds{instance="b", shard="0"}', values: 0.1x80}
      - {series: 'candor_node_ready{instance="a"}', values: 0x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorEdgeCutOff"}', value: 1}]
  - name: a saturated link
    interval: 15s
    input_series:
      - {series: 'candor_edge_lease_age_seconds{instance="a", shard="0"}', values: 0.7x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorLeaseAgeHigh"}', value: 1}]
  - name: overloaded edges
    interval: 15s
    input_series:
      - {series: 'candor_edge_requests_total{result="hit"}', values: 0+100x80}
      - {series: 'candor_edge_requests_total{result="refused"}', values: 0+1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorReadsRefused"}', value: 1}]
  - name: an origin on an old disk
    interval: 15s
    input_series:
      - {series: 'candor_origin_state{instance="o", state="rolled_back"}', values: 1x80}
      - {series: 'candor_node_ready{instance="o"}', values: 0x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorStoreRolledBack"}', value: 1}]
  - name: a full disk
    interval: 15s
    input_series:
      - {series: 'candor_origin_store_failed', values: 0x70 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorStoreFailed"}', value: 1}]
  - name: a replica that reaches no other
    interval: 15s
    input_series:
      - {series: 'candor_origin_state{instance="o", state="following"}', values: 1x80}
      - {series: 'candor_origin_state{instance="o", state="rolled_back"}', values: 0x80}
      - {series: 'candor_node_ready{instance="o"}', values: 1x70 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorReplicaIsolated"}', value: 1}]
  - name: a slow disk
    interval: 15s
    input_series:
      - {series: 'candor_origin_commit_seconds_bucket{le="0.128"}', values: 0+90x80}
      - {series: 'candor_origin_commit_seconds_bucket{le="+Inf"}', values: 0+100x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorCommitsSlow"}', value: 1}]
  - name: repeated elections
    interval: 15s
    input_series:
      - {series: 'candor_origin_leaderships_total', values: 0x50 1x10 2x10 3x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorLeaderUnstable"}', value: 1}]
  - name: a blocked mesh thread
    interval: 15s
    input_series:
      - {series: 'candor_mesh_thread_stall_seconds', values: 0x78 5 20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorMeshThreadStalled"}', value: 1}]
  - name: a peer with other settings
    interval: 15s
    input_series:
      - {series: 'candor_mesh_errors_total{reason="refused_peer"}', values: 0+1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorPeersRefused"}', value: 1}]
  - name: an expiring client certificate beside a valid node certificate
    interval: 15s
    input_series:
      - {series: 'candor_certificate_file_expiry_timestamp_seconds{setting="security.certificate_file"}', values: 31536000x80}
      - {series: 'candor_certificate_file_expiry_timestamp_seconds{setting="http.certificate_file"}', values: 86400x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorCertificateExpiring"}', value: 1}]
  - name: a leader behind its database
    interval: 15s
    input_series:
      - {series: 'candor_postgres_fence_age_seconds', values: 2x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorPostgresBehind"}', value: 1}]
  - name: a withheld table
    interval: 15s
    input_series:
      - {series: 'candor_postgres_withheld_tables', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorTableWithheld"}', value: 1}]
  - name: databases whose clocks disagree
    interval: 15s
    input_series:
      - {series: 'candor_edge_refusals_total{cause="clock_skew"}', values: 0+1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorCommitOrderLost"}', value: 1}]
  - name: a database without a standby
    interval: 15s
    input_series:
      - {series: 'candor_postgres_standby_missing', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorStandbyMissing"}', value: 1}]
  - name: a settings file with an error
    interval: 15s
    input_series:
      - {series: 'candor_reload_failed', values: 0x70 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorReloadFailed"}', value: 1}]
  - name: an edge that missed a route change
    interval: 15s
    input_series:
      - {series: 'candor_edge_settings{instance="a", release="1", edge_region="eu", routes="r", upstreams="u", access="x"}', values: 1x80}
      - {series: 'candor_edge_settings{instance="b", release="1", edge_region="us", routes="s", upstreams="u", access="x"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorSettingsDiffer"}', value: 1}]
  - name: an edge with other access settings
    interval: 15s
    input_series:
      - {series: 'candor_edge_settings{instance="a", release="1", edge_region="eu", routes="r", upstreams="u", access="x"}', values: 1x80}
      - {series: 'candor_edge_settings{instance="b", release="1", edge_region="eu", routes="r", upstreams="u", access="y"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorSettingsDiffer"}', value: 1}]
  - name: a region with two upstreams
    interval: 15s
    input_series:
      - {series: 'candor_edge_settings{instance="a", release="1", edge_region="eu", routes="r", upstreams="u", access="x"}', values: 1x80}
      - {series: 'candor_edge_settings{instance="b", release="1", edge_region="eu", routes="r", upstreams="v", access="x"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorSettingsDiffer"}', value: 1}]
  - name: an unfinished upgrade
    interval: 15s
    input_series:
      - {series: 'candor_build_info{instance="a", release="1"}', values: 1x80}
      - {series: 'candor_build_info{instance="b", release="2"}', values: 1x80}
      - {series: 'candor_edge_settings{instance="a", release="1", edge_region="eu", routes="r", upstreams="u", access="x"}', values: 1x80}
      - {series: 'candor_edge_settings{instance="b", release="2", edge_region="eu", routes="s", upstreams="u", access="x"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorReleasesDiffer"}', value: 1}]
  - name: a violation
    interval: 15s
    input_series:
      - {series: 'candor_audit_last_violation_timestamp_seconds', values: 0x60 900x20}
      - {series: 'candor_audit_last_check_timestamp_seconds', values: 0+15x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorPromiseViolated"}', value: 1}]
  - name: an auditor that reaches nothing
    interval: 15s
    input_series:
      - {series: 'candor_audit_last_violation_timestamp_seconds', values: 0x80}
      - {series: 'candor_audit_last_check_timestamp_seconds', values: 0+15x60 900x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="CandorAuditGap"}', value: 1}]
