# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: an offline server alerts unless it is in maintenance
    interval: 1m
    input_series:
      - {series: 'mirrorfs_server_online{server="ds0"}', values: 0x5}
      - {series: 'mirrorfs_server_state{server="ds0",state="active"}', values: 1x5}
      - {series: 'mirrorfs_server_online{server="ds1"}', values: 0x5}
      - {series: 'mirrorfs_server_state{server="ds1",state="maintenance"}', values: 1x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: MirrorfsServerOffline
        exp_alerts:
          - exp_labels: {server: ds0, severity: warning}
            exp_annotations: {summary: Data server ds0 is offline.}
  - name: followers alone do not count as an active metadata server
    interval: 1m
    input_series:
      - {series: 'mirrorfs_mds_active{instance="a"}', values: 1x3 stale}
      - {series: 'mirrorfs_mds_active{instance="b"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 3m, alertname: MirrorfsNoActiveMetadataServer}
      - eval_time: 6m
        alertname: MirrorfsNoActiveMetadataServer
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No metadata server member is active, so all clients wait."}
  - name: a quota without a limit is never full
    interval: 1m
    input_series:
      - {series: 'mirrorfs_quota_used_bytes{directory_id="7"}', values: 95x20}
      - {series: 'mirrorfs_quota_limit_bytes{directory_id="7"}', values: 100x20}
      - {series: 'mirrorfs_quota_used_bytes{directory_id="8"}', values: 95x20}
      - {series: 'mirrorfs_quota_limit_bytes{directory_id="8"}', values: 0x20}
    alert_rule_test:
      - eval_time: 18m
        alertname: MirrorfsQuotaNearlyFull
        exp_alerts:
          - exp_labels: {directory_id: "7", severity: warning}
            exp_annotations: {summary: The quota of directory 7 is over 90% used.}
  - name: a member's disk alerts early, but not before its first report
    interval: 1m
    input_series:
      - {series: 'mirrorfs_member_free_bytes{member="1"}', values: 10x5}
      - {series: 'mirrorfs_member_capacity_bytes{member="1"}', values: 100x5}
      - {series: 'mirrorfs_member_free_bytes{member="2"}', values: 0x5}
      - {series: 'mirrorfs_member_capacity_bytes{member="2"}', values: 0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: MirrorfsMemberLowSpace
        exp_alerts:
          - exp_labels: {member: "1", severity: warning}
            exp_annotations: {summary: The disk of metadata member 1 is short of space or inodes.}
  - name: a dead process and a cut-off mount alert, but no target of another job does
    interval: 1m
    input_series:
      - {series: 'up{job="mirrorfs",instance="a"}', values: 0x5}
      - {series: 'up{job="other",instance="b"}', values: 0x5}
      - {series: 'mirrorfs_mount_ready{instance="c"}', values: 0x5}
      - {series: 'mirrorfs_mds_active{instance="d"}', values: 1x3 0 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: MirrorfsProcessDown
        exp_alerts:
          - exp_labels: {job: mirrorfs, instance: a, severity: warning}
            exp_annotations: {summary: The server or mount at a is dead or unreachable.}
      - eval_time: 3m
        alertname: MirrorfsMountDisconnected
        exp_alerts:
          - exp_labels: {instance: c, severity: warning}
            exp_annotations: {summary: The mount at c cannot reach the active metadata server.}
      - {eval_time: 5m, alertname: MirrorfsMountDisconnected}
