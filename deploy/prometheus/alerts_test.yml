# For `promtool test rules`. Every series is healthy for an hour, and then has its fault.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="fencetx"}', values: 1x59 0x60 }
      - { series: 'fencetx_node_ready', values: 1x59 0x60 }
      - { series: 'fencetx_cluster_nodes', values: 1x120 }
      - { series: 'fencetx_replica_leader{group="a",instance="1"}', values: 1x59 0x60 }
      - { series: 'fencetx_replica_leader{group="a",instance="2"}', values: 0x120 }
      - { series: 'fencetx_group_voters{group="a"}', values: 3x59 2x60 }
      - { series: 'fencetx_lock_in_doubt_holders', values: 0x59 2x60 }
      - { series: 'fencetx_store_damaged_files_total', values: 0x59 1x60 }
      - { series: 'fencetx_node_frozen', values: 0x120 }
      - { series: 'fencetx_node_stopped', values: 0x59 1x60 }
      - { series: 'fencetx_node_set_aside_replicas', values: 0x120 }
      - { series: 'fencetx_node_gaps', values: 0x59 1x60 }
      - { series: 'fencetx_replica_damaged', values: 0x120 }
      - { series: 'fencetx_replica_digest_disputed', values: 0x59 1x60 }
      - { series: 'fencetx_disk_available_bytes', values: 1000x59 1000-10x60 }
      - { series: 'fencetx_certificate_expiry_timestamp_seconds', values: 2595600x120 }
      - { series: 'fencetx_clock_doubt', values: 0x59 1x60 }
      - { series: 'fencetx_node_slow', values: 0x59 1x60 }
      - { series: 'fencetx_link_detours', values: 0x59 1x60 }
      - { series: 'fencetx_admission_refusals_total', values: 7x59 7+5x60 }
      - { series: 'fencetx_backup_age_seconds', values: 2x59 90x60 }
      - { series: 'fencetx_timer_lag_seconds', values: 1x59 90x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 55m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 115m
        exp_samples:
          - { labels: '{alertname="FencetxNodeUnreachable"}', value: 1 }
          - { labels: '{alertname="FencetxNodesNotReady"}', value: 1 }
          - { labels: '{alertname="FencetxGroupLeaderless"}', value: 1 }
          - { labels: '{alertname="FencetxGroupLacksVoter"}', value: 1 }
          - { labels: '{alertname="FencetxIntentsInDoubt"}', value: 1 }
          - { labels: '{alertname="FencetxFilesDamaged"}', value: 1 }
          - { labels: '{alertname="FencetxRecoveryUnresolved"}', value: 1 }
          - { labels: '{alertname="FencetxGapsReported"}', value: 1 }
          - { labels: '{alertname="FencetxReplicaDamaged"}', value: 1 }
          - { labels: '{alertname="FencetxDiskFilling"}', value: 1 }
          - { labels: '{alertname="FencetxCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="FencetxClockInDoubt"}', value: 1 }
          - { labels: '{alertname="FencetxNodeSlow"}', value: 1 }
          - { labels: '{alertname="FencetxLinkCut"}', value: 1 }
          - { labels: '{alertname="FencetxRequestsRefused"}', value: 1 }
          - { labels: '{alertname="FencetxBackupStale"}', value: 1 }
          - { labels: '{alertname="FencetxTimersLate"}', value: 1 }
