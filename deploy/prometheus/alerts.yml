# Alert rules for one cluster, whose nodes are the job "fencetx".
groups:
  - name: fencetx
    rules:
      - alert: FencetxNodeUnreachable
        expr: up{job="fencetx"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: FencetxNodesNotReady
        expr: sum by (job) (fencetx_node_ready) < max by (job) (fencetx_cluster_nodes) or absent(fencetx_node_ready)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A node or a site is down or not ready. Run fencetx status."
      - alert: FencetxGroupLeaderless
        expr: max by (job, group) (fencetx_replica_leader) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.group }} has no leader and serves nothing."
      - alert: FencetxGroupLacksVoter
        expr: min by (job, group) (fencetx_group_voters) < 3
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.group }} has fewer than 3 voters, so one more failure stops it."
      - alert: FencetxIntentsInDoubt
        expr: sum by (job) (fencetx_lock_in_doubt_holders) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Intents are in doubt. Run fencetx transactions --orphans."
      - alert: FencetxFilesDamaged
        expr: increase(fencetx_store_damaged_files_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged a file."
      - alert: FencetxRecoveryUnresolved
        expr: fencetx_node_frozen + fencetx_node_stopped + fencetx_node_set_aside_replicas > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is frozen or stopped, or has a set-aside replica. `fencetx status` names the next step."
      - alert: FencetxGapsReported
        expr: fencetx_node_gaps > 0
        labels: { severity: critical }
        annotations:
          summary: "A forced recovery may have left partial transactions on a shard of {{ $labels.instance }}. `fencetx status` lists the gaps."
      - alert: FencetxReplicaDamaged
        expr: fencetx_replica_damaged + fencetx_replica_digest_disputed > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The replica of {{ $labels.group }} on {{ $labels.instance }} is damaged or disputed, and not yet repaired."
      - alert: FencetxDiskFilling
        expr: predict_linear(fencetx_disk_available_bytes[6h], 86400) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
      - alert: FencetxCertificateExpiring
        expr: fencetx_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.kind }} certificate of {{ $labels.instance }} expires within 30 days."
      - alert: FencetxClockInDoubt
        expr: fencetx_clock_doubt == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with those of its peers."
      - alert: FencetxNodeSlow
        expr: fencetx_node_slow == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slow because of {{ $labels.cause }}."
      - alert: FencetxLinkCut
        expr: fencetx_link_detours > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches a peer only through a third node."
      - alert: FencetxRequestsRefused
        expr: rate(fencetx_admission_refusals_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses requests as overload."
      - alert: FencetxBackupStale
        expr: fencetx_backup_age_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The continuous backup on {{ $labels.instance }} lacks more than a minute of commits. `fencetx backup --status` names the cause."
      - alert: FencetxTimersLate
        expr: fencetx_timer_lag_seconds > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A durable timer on {{ $labels.instance }} is more than a minute late."
