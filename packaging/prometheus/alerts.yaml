# Alerts for one cluster, scraped under the job name "candor". docs/operations.md has the runbook.
groups:
  - name: candor
    rules:
      - alert: CandorNodeDown
        expr: up{job="candor"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: CandorShardUnavailable
        expr: min by (shard) (candor_edge_lease_age_seconds) > 0.9
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No edge can serve shard {{ $labels.shard }}."
      - alert: CandorEdgeCutOff
        expr: min by (instance) (candor_edge_lease_age_seconds) > 0.9
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no live lease and refuses every read."
      - alert: CandorLeaseAgeHigh
        expr: max by (instance) (quantile_over_time(0.5, candor_edge_lease_age_seconds[5m]) <= 0.9) > 0.6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A lease at {{ $labels.instance }} is close to lapsing."
      - alert: CandorReadsRefused
        expr: sum(rate(candor_edge_requests_total{result="refused"}[1m])) / sum(rate(candor_edge_requests_total[1m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Edges refuse more than 0.1% of reads."
      - alert: CandorPromiseViolated
        expr: candor_audit_last_violation_timestamp_seconds > 0 and time() - candor_audit_last_violation_timestamp_seconds < 3600
        labels: {severity: critical}
        annotations:
          summary: "The auditor {{ $labels.instance }} has found a violation within the last hour."
      - alert: CandorAuditGap
        expr: time() - candor_audit_last_check_timestamp_seconds > 120
        labels: {severity: warning}
        annotations:
          summary: "The auditor {{ $labels.instance }} can check no write at any edge."
      - alert: CandorStoreRolledBack
        expr: candor_origin_state{state="rolled_back"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.instance }} lacks writes that edges have seen."
      - alert: CandorStoreFailed
        expr: candor_origin_store_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes no writes."
      - alert: CandorReplicaIsolated
        expr: candor_node_ready == 0 and on (instance) candor_origin_state{state="rolled_back"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} neither leads its shard nor follows a leader."
      - alert: CandorCommitsSlow
        expr: histogram_quantile(0.99, rate(candor_origin_commit_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commits at {{ $labels.instance }} take over 100 ms at p99."
      - alert: CandorLeaderUnstable
        expr: increase(candor_origin_leaderships_total[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps gaining and losing leadership."
      - alert: CandorMeshThreadStalled
        expr: candor_mesh_thread_stall_seconds >= 2
        labels: {severity: warning}
        annotations:
          summary: "The mesh thread of {{ $labels.instance }} does not respond."
      - alert: CandorReloadFailed
        expr: candor_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not applied its settings or a credential file, and may fail at its next start."
      - alert: CandorSettingsDiffer
        expr: >-
          count by (release) (count by (release, routes, access) (candor_edge_settings)) > 1
          or on (release)
          count by (release, edge_region) (count by (release, edge_region, upstreams) (candor_edge_settings)) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Edges of release {{ $labels.release }} differ in their routes or access settings."
      - alert: CandorReleasesDiffer
        expr: count(count by (release) (candor_build_info)) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Nodes run {{ $value }} different releases."
      - alert: CandorPeersRefused
        expr: rate(candor_mesh_errors_total{reason="refused_peer"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Mesh handshakes of {{ $labels.instance }} keep failing."
      - alert: CandorCertificateExpiring
        expr: candor_certificate_file_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate in {{ $labels.setting }} of {{ $labels.instance }} expires within 14 days."
      - alert: CandorPostgresBehind
        expr: candor_postgres_fence_age_seconds > 0.9
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is behind its PostgreSQL database, so edges refuse its shard."
      - alert: CandorTableWithheld
        expr: candor_postgres_withheld_tables > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses the keys of a PostgreSQL table."
      - alert: CandorStandbyMissing
        expr: candor_postgres_standby_missing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A PostgreSQL standby of {{ $labels.instance }} does not answer or is not listed, so its shard is refused."
      - alert: CandorCommitOrderLost
        expr: sum(rate(candor_edge_refusals_total{cause="clock_skew"}[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The PostgreSQL clocks disagree, so snapshots of changing rows are refused."
