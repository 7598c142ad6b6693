# Prometheus alert rules for one mirrorfs cluster. See docs/monitoring.md.
groups:
  - name: mirrorfs
    rules:
      - alert: MirrorfsNoActiveMetadataServer
        expr: absent(mirrorfs_mds_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No metadata server member is active, so all clients wait."
      - alert: MirrorfsProcessDown
        expr: up{job=~"mirrorfs.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The server or mount at {{ $labels.instance }} is dead or unreachable."
      - alert: MirrorfsWitnessOffline
        expr: mirrorfs_offline_witness_hosts > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} dedicated witnesses are offline."
      - alert: MirrorfsMountDisconnected
        expr: mirrorfs_mount_ready == 0 and on () mirrorfs_mds_active == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The mount at {{ $labels.instance }} cannot reach the active metadata server."
      - alert: MirrorfsLowDescriptors
        expr: process_open_fds{job=~"mirrorfs.*"} / process_max_fds > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The process at {{ $labels.instance }} uses over 80% of its file descriptors."
      - alert: MirrorfsMemberUnhealthy
        expr: mirrorfs_member_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Metadata member {{ $labels.member }} is unreachable or behind."
      - alert: MirrorfsMemberLowSpace
        expr: mirrorfs_member_low_space == 1 or mirrorfs_member_free_bytes / mirrorfs_member_capacity_bytes < 0.15
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of metadata member {{ $labels.member }} is short of space or inodes."
      - alert: MirrorfsMetadataFull
        expr: mirrorfs_metadata_full == 1
        labels: {severity: critical}
        annotations:
          summary: "New files are refused, because the disks of the metadata members are full."
      - alert: MirrorfsRepeatedFailover
        expr: changes(mirrorfs_mds_term[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The term changed more than 3 times in 15 minutes."
      - alert: MirrorfsGraceTooLong
        expr: mirrorfs_grace_active == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Grace has lasted for 5 minutes."
      - alert: MirrorfsServerOffline
        expr: mirrorfs_server_online == 0 and on (job, server) mirrorfs_server_state{state=~"active|draining"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Data server {{ $labels.server }} is offline."
      - alert: MirrorfsServerDead
        expr: mirrorfs_server_state{state="dead"} == 1
        labels: {severity: warning}
        annotations:
          summary: "Data server {{ $labels.server }} counts as lost."
      - alert: MirrorfsMaintenanceTooLong
        expr: mirrorfs_server_state{state="maintenance"} == 1
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Data server {{ $labels.server }} has been in maintenance for 4 hours."
      - alert: MirrorfsFilesAtRisk
        expr: mirrorfs_at_risk_files > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have at most one complete mirror."
      - alert: MirrorfsLostFlush
        expr: mirrorfs_lost_flushes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files may be incomplete, because a Linux host could not repeat a flush."
      - alert: MirrorfsRepairStalled
        expr: mirrorfs_pending_repairs > 0 and increase(mirrorfs_completed_repairs_total[10m]) == 0 and increase(mirrorfs_repair_copied_bytes_total[10m]) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Repairs are pending and make no progress."
      - alert: MirrorfsSlowDisk
        expr: mirrorfs_server_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Data server {{ $labels.server }} has a slow disk."
      - alert: MirrorfsLinkFault
        expr: max_over_time(mirrorfs_server_link_fault[2m]) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The link of data server {{ $labels.server }} is slow, or blocked for clients."
      - alert: MirrorfsFullDisk
        expr: mirrorfs_server_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Data server {{ $labels.server }} refuses writes for lack of space."
      - alert: MirrorfsLowSpace
        expr: mirrorfs_server_free_bytes / mirrorfs_server_capacity_bytes < 0.15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Data server {{ $labels.server }} has less than 15% free."
      - alert: MirrorfsDamagedObjects
        expr: mirrorfs_ds_damaged_objects > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Data server {{ $labels.server }} has unrepaired checksum errors."
      - alert: MirrorfsSlowCommits
        expr: histogram_quantile(0.99, rate(mirrorfs_mds_request_duration_seconds_bucket{kind="layout_commit"}[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of layout commits exceeds 250 ms."
      - alert: MirrorfsQuotaNearlyFull
        expr: mirrorfs_quota_used_bytes / (mirrorfs_quota_limit_bytes > 0) > 0.9 or mirrorfs_quota_used_files / (mirrorfs_quota_limit_files > 0) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The quota of directory {{ $labels.directory_id }} is over 90% used."
