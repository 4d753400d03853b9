# Prometheus rules for the metrics of `firn exporter`, scraped as the job "firn".
# A runbook is a path below /usr/share/doc/firn.
groups:
  - name: firn
    rules:
      - alert: FirnExporterDown
        expr: absent(up{job="firn"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          runbook: runbooks.md#the-exporter-is-down
          summary: No Firn exporter answers, so no other Firn alert can fire.
      - alert: FirnMetadataDown
        expr: max(firn_metadata_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: runbooks.md#etcd
          summary: etcd does not answer. Attached volumes run on, but nothing can be attached or repaired.
      - alert: FirnMetadataMemberDown
        expr: max(firn_problems{code="metadata_member_down"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#etcd
          summary: An etcd member does not answer. `firn status` names it.
      - alert: FirnError
        expr: max by (code, disk, agent, project) (firn_problem_subject{severity="error"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: runbooks.md#runbooks
          summary: "Problem {{ $labels.code }}: I/O is affected or data is at risk. Run `firn status`."
      - alert: FirnAttachmentLost
        expr: max by (agent, project) (firn_problem_subject{code="attachment_lost"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#an-attachment-is-lost
          summary: A volume has lost its agent's write buffer. Attach it again and restart its guest.
      - alert: FirnControllerDown
        expr: max(firn_controller_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#no-controller
          summary: No controller answers. Nothing is created or repaired.
      - alert: FirnDiskDown
        expr: max by (disk) (firn_disk_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#disks-are-down
          summary: Disk {{ $labels.disk }} does not answer or has failed.
      - alert: FirnDiskReadErrors
        expr: max by (disk) (firn_disk_recent_read_faults) >= 3
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#read-errors
          summary: Disk {{ $labels.disk }} keeps failing reads. Replace it; `firn status` tells whether it is drained.
      - alert: FirnLinkDown
        expr: max by (code, disk, agent, project) (firn_problem_subject{code=~"disk_unreachable|etcd_unreachable|comparison_pending|destination_unreachable"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#a-link-is-down
          summary: "Problem {{ $labels.code }}: two hosts do not reach each other, so one more fault can stop I/O. Run `firn status`."
      - alert: FirnRedundancyReduced
        expr: max(firn_degraded_columns) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#fewer-than-three-copies
          summary: "{{ $value }} columns have had fewer than three copies for an hour."
      - alert: FirnClusterFilling
        expr: sum(firn_disk_live_bytes + firn_disk_open_bytes + firn_disk_unknown_bytes) / sum(firn_disk_usable_bytes) > 0.8
        for: 30m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#a-full-cluster
          summary: Live data and open extents fill over 80% of the usable space, so cleaning slows writes. Add disks.
      - alert: FirnNoRebuildSpace
        expr: min(firn_rebuild_headroom_bytes) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#a-full-cluster
          summary: The largest server or rack could not be rebuilt after its loss, or would leave too little space for cleaning. Add disks; `firn df` names it.
      - alert: FirnDiskFilling
        expr: max by (disk) ((firn_disk_live_bytes + firn_disk_open_bytes + firn_disk_unknown_bytes) / firn_disk_usable_bytes) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#a-full-cluster
          summary: Live data and open extents fill over 90% of disk {{ $labels.disk }}.
      - alert: FirnDiskSlow
        expr: >-
          sum by (disk) (rate(firn_disk_request_duration_seconds_sum[5m]))
          / sum by (disk) (rate(firn_disk_request_duration_seconds_count[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#slow-disks
          summary: Requests to disk {{ $labels.disk }} take over 50 ms on average. Consider replacing it.
      - alert: FirnDurabilityLagHigh
        expr: >-
          (max by (volume) (firn_volume_durability_lag_seconds) > 1)
          * on (volume) group_left (agent, project) max by (volume, agent, project) (firn_volume_info)
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook: runbooks.md#slow-disks
          summary: Writes of volume {{ $labels.volume }} stay unsaved for over a second.
      - alert: FirnMirrorBehind
        expr: max by (code, project) (firn_problem_subject{code=~"mirror_behind|mirror_split_brain"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#mirrors-and-quotas
          summary: "A standby does not follow its primary: {{ $labels.code }}. `firn mirror list` names it."
      - alert: FirnWritesWaiting
        expr: >-
          (max by (volume, reason) (firn_volume_backpressure) > 0)
          * on (volume) group_left (agent, project) max by (volume, agent, project) (firn_volume_info)
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook: runbooks.md#writes-wait
          summary: "Writes of volume {{ $labels.volume }} wait: {{ $labels.reason }}."
  - name: projects
    rules:
      - record: project:firn_requests:rate5m
        expr: >-
          sum by (instance, project, operation) (rate(firn_volume_request_duration_seconds_count[5m])
          * on (instance, volume) group_left (project) firn_volume_info)
      - record: project:firn_request_bytes:rate5m
        expr: >-
          sum by (instance, project, operation) (rate(firn_volume_request_bytes_total[5m])
          * on (instance, volume) group_left (project) firn_volume_info)
      - record: project:firn_late_acknowledgements:rate5m
        expr: >-
          sum by (instance, project, reason) (rate(firn_volume_late_acknowledgements_total[5m])
          * on (instance, volume) group_left (project) firn_volume_info)
      - record: project:firn_late_acknowledgements:ratio5m
        expr: >-
          project:firn_late_acknowledgements:rate5m / on (instance, project) group_left
          sum by (instance, project) (project:firn_requests:rate5m{operation=~"write|flush"})
