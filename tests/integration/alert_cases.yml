# Input of `promtool test rules`. Each alert fires for its fault, and none for the healthy series.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="firn"}', values: 1x70}
      - {series: firn_metadata_up, values: 1x70}
      - {series: firn_controller_up, values: 1x70}
      - {series: firn_degraded_columns, values: 0x70}
      - {series: 'firn_disk_up{disk="a", disk_id="old"}', values: 0x70}
      - {series: 'firn_disk_up{disk="a", disk_id="new"}', values: 1x70}
      - {series: 'firn_disk_used_bytes{disk="a"}', values: 95x70}
      - {series: 'firn_disk_live_bytes{disk="a"}', values: 60x70}
      - {series: 'firn_disk_open_bytes{disk="a"}', values: 10x70}
      - {series: 'firn_disk_unknown_bytes{disk="a"}', values: 0x70}
      - {series: 'firn_disk_recent_read_faults{disk="a"}', values: 2x70}
      - {series: 'firn_disk_usable_bytes{disk="a"}', values: 96x70}
      - {series: firn_rebuild_headroom_bytes, values: 5x70}
      - {series: 'firn_disk_capacity_bytes{disk="a"}', values: 100x70}
      - {series: 'firn_disk_request_duration_seconds_sum{disk="a"}', values: 0+1x70}
      - {series: 'firn_disk_request_duration_seconds_count{disk="a"}', values: 0+100x70}
      - {series: 'firn_volume_durability_lag_seconds{volume="v"}', values: 0.02x70}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 70m, exp_samples: []}
  - name: faults
    interval: 1m
    input_series:
      - {series: 'up{job="firn"}', values: 0x70}
      - {series: firn_metadata_up, values: 0x70}
      - {series: firn_controller_up, values: 0x70}
      - {series: firn_degraded_columns, values: 3x70}
      - {series: 'firn_problem_subject{code="column_lost", severity="error"}', values: 1x70}
      - {series: 'firn_problem_subject{code="attachment_lost", severity="degraded"}', values: 1x70}
      - {series: 'firn_problems{code="metadata_member_down", severity="degraded"}', values: 1x70}
      - {series: 'firn_problem_subject{code="mirror_behind", severity="degraded"}', values: 1x70}
      - {series: 'firn_disk_up{disk="a"}', values: 0x70}
      - {series: 'firn_disk_live_bytes{disk="a"}', values: 52x70}
      - {series: 'firn_disk_open_bytes{disk="a"}', values: 40x70}
      - {series: 'firn_disk_unknown_bytes{disk="a"}', values: 0x70}
      - {series: 'firn_disk_recent_read_faults{disk="a"}', values: 3x70}
      - {series: 'firn_problem_subject{code="disk_unreachable", severity="degraded"}', values: 1x70}
      - {series: 'firn_disk_usable_bytes{disk="a"}', values: 96x70}
      - {series: firn_rebuild_headroom_bytes, values: -5x70}
      - {series: 'firn_disk_used_bytes{disk="a"}', values: 95x70}
      - {series: 'firn_disk_capacity_bytes{disk="a"}', values: 100x70}
      - {series: 'firn_disk_request_duration_seconds_sum{disk="a"}', values: 0+10x70}
      - {series: 'firn_disk_request_duration_seconds_count{disk="a"}', values: 0+100x70}
      - {series: 'firn_volume_durability_lag_seconds{volume="v"}', values: 1.9x70}
      - {series: 'firn_volume_info{volume="v", agent="hv1", project="acme"}', values: 1x70}
      - {series: 'firn_volume_backpressure{volume="v", reason="cluster_full"}', values: 1x70}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 70m
        exp_samples: [{labels: "{}", value: 17}]
      - expr: count(ALERTS{alertstate="firing", volume="v", agent="hv1", project="acme"})
        eval_time: 70m
        exp_samples: [{labels: "{}", value: 2}]
  - name: projects
    interval: 1m
    input_series:
      - {series: 'firn_volume_info{volume="a", project="acme"}', values: 1x10}
      - {series: 'firn_volume_info{volume="b", project="acme"}', values: 1x10}
      - {series: 'firn_volume_request_bytes_total{volume="a", operation="write"}', values: 0+60x10}
      - {series: 'firn_volume_request_bytes_total{volume="b", operation="write"}', values: 0+120x10}
      - {series: 'firn_volume_request_duration_seconds_count{volume="a", operation="write"}', values: 0+180x10}
      - {series: 'firn_volume_request_duration_seconds_count{volume="b", operation="flush"}', values: 0+60x10}
      - {series: 'firn_volume_request_duration_seconds_count{volume="b", operation="read"}', values: 0+600x10}
      - {series: 'firn_volume_late_acknowledgements_total{volume="a", reason="credit"}', values: 0+60x10}
    promql_expr_test:
      - expr: sum by (project, reason) (project:firn_late_acknowledgements:ratio5m)
        eval_time: 10m
        exp_samples: [{labels: '{project="acme", reason="credit"}', value: 0.25}]
      - expr: sum by (project) (project:firn_request_bytes:rate5m)
        eval_time: 10m
        exp_samples: [{labels: '{project="acme"}', value: 3}]
