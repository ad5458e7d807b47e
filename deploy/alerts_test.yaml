# Run with "promtool test rules alerts_test.yaml". Each rule is silent on the first samples, and then fires.
rule_files:
  - alerts.yaml

tests:
  - interval: 1m
    input_series:
      - series: up{job="shiftkv", instance="a"}
        values: 1x10 0x20
    alert_rule_test:
      - {alertname: ShiftkvNoNodeScraped, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvNoNodeScraped
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No node answers scrapes, so the other alerts cannot fire.
              runbook: docs/runbook.md#power-loss

  - interval: 1m
    input_series:
      - series: up{job="shiftkv", instance="a"}
        values: 1x10 0x20
      - series: up{job="shiftkv", instance="b"}
        values: 1x30
    alert_rule_test:
      - {alertname: ShiftkvManyNodesDown, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvManyNodesDown
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: At least 5% of the nodes do not answer scrapes.
              runbook: docs/runbook.md#attack

  - interval: 1m
    input_series:
      - series: up{job="shiftkv", instance="a", zone="x"}
        values: 1x10 0x20
      - series: up{job="shiftkv", instance="b", zone="y"}
        values: 1x30
      - series: up{job="shiftkv", instance="c"}
        values: 0x30
    alert_rule_test:
      - {alertname: ShiftkvZoneDown, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvZoneDown
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: shiftkv, zone: x, severity: critical}
            exp_annotations:
              summary: Most nodes of one zone do not answer scrapes.
              runbook: docs/runbook.md#lost-zone

  - interval: 1m
    input_series:
      - series: up{job="shiftkv", instance="a"}
        values: 1x10 0x20
      - series: up{job="shiftkv", instance="b"}
        values: 1x30
    alert_rule_test:
      - {alertname: ShiftkvNodeDown, eval_time: 19m, exp_alerts: []}
      - alertname: ShiftkvNodeDown
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node has not answered scrapes for 10 minutes.
              runbook: docs/runbook.md#node-that-does-not-start

  - interval: 1m
    input_series:
      - series: shiftkv_ready{job="shiftkv", instance="a"}
        values: 0x2 1x7 0x20
    alert_rule_test:
      - {alertname: ShiftkvNodeNotReady, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvNodeNotReady
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node runs, but is not ready.
              runbook: docs/runbook.md#node-that-does-not-start

  - interval: 1m
    input_series:
      - series: process_start_time_seconds{job="shiftkv", instance="a"}
        values: 1x5 2x5 3+1x10
    alert_rule_test:
      - {alertname: ShiftkvNodeRestarting, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvNodeRestarting
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node has restarted at least 3 times in 15 minutes.
              runbook: docs/runbook.md#node-that-does-not-start

  - interval: 1m
    input_series:
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="a", operation="read", code="200"}
        values: 0+1000x60
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="a", operation="read", code="503"}
        values: 0+1x10 100+100x20
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="a", operation="read", code="404"}
        values: 0+500x60
    alert_rule_test:
      - {alertname: ShiftkvReadsFailing, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvReadsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: At over a quarter of the nodes, over 1% of read attempts end with a server error.
              runbook: docs/runbook.md#attack

  - interval: 1m
    input_series:
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="a", operation="read", le="0.5"}
        values: 0+100x10 1050+50x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="a", operation="read", le="1"}
        values: 0+100x31
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="a", operation="read", le="+Inf"}
        values: 0+100x31
    alert_rule_test:
      - {alertname: ShiftkvReadsSlow, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvReadsSlow
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: warning}
            exp_annotations:
              summary: At over a quarter of the nodes, the 99th percentile of read latency exceeds 500 ms.
              runbook: docs/runbook.md#attack

  - interval: 1m
    input_series:
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="a", operation="write", code="200"}
        values: 0+1000x60
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="a", operation="write", code="504"}
        values: 0+10x10 300+200x20
    alert_rule_test:
      - {alertname: ShiftkvWritesFailing, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvWritesFailing
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: warning}
            exp_annotations:
              summary: Over 5% of write attempts end with a server error.
              runbook: docs/runbook.md#attack

  - interval: 1m
    input_series:
      - series: shiftkv_http_requests_total{job="shiftkv", instance="a"}
        values: 0+6000x10 120000+60000x20
      - series: shiftkv_http_requests_total{job="shiftkv", instance="b"}
        values: 0+60x31
      - series: shiftkv_http_requests_total{job="shiftkv", instance="c"}
        values: 0+60x31
      - series: shiftkv_http_requests_total{job="shiftkv", instance="d"}
        values: 0+60x31
      - series: shiftkv_http_requests_total{job="shiftkv", instance="e"}
        values: 0+60x31
      - series: shiftkv_peer_requests_total{job="shiftkv", instance="a"}
        values: 0+3000x31
      - series: shiftkv_peer_requests_total{job="shiftkv", instance="b"}
        values: 0+3000x31
      - series: shiftkv_peer_requests_total{job="shiftkv", instance="c"}
        values: 0+3000x31
      - series: shiftkv_peer_requests_total{job="shiftkv", instance="d"}
        values: 0+3000x31
      - series: shiftkv_peer_requests_total{job="shiftkv", instance="e"}
        values: 0+3000x31
    alert_rule_test:
      - {alertname: ShiftkvLoadImbalance, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvLoadImbalance
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: warning}
            exp_annotations:
              summary: A node handles over 100 requests a second, and over 4 times the mean.
              runbook: docs/runbook.md#attack

  - interval: 1m
    input_series:
      - series: shiftkv_http_dropped_connections_total{job="shiftkv", instance="a"}
        values: 0+60x10 6000+6000x20
    alert_rule_test:
      - {alertname: ShiftkvConnectionsDropped, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvConnectionsDropped
        eval_time: 19m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node evicts or refuses over 10 connections a second.
              runbook: docs/runbook.md#attack

  - interval: 1m
    input_series:
      - series: shiftkv_rotations_total{job="shiftkv", instance="a"}
        values: 0+1x10 10x30
      - series: shiftkv_rotations_total{job="shiftkv", instance="b"}
        values: 0x40
    alert_rule_test:
      - {alertname: ShiftkvRotationStalled, eval_time: 20m, exp_alerts: []}
      - alertname: ShiftkvRotationStalled
        eval_time: 32m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: No group has rotated for 20 minutes.
              runbook: docs/runbook.md#exposure

  - interval: 1m
    input_series:
      - series: shiftkv_storage_overloaded{job="shiftkv", instance="a"}
        values: 1x2 0x7 1x20
    alert_rule_test:
      - {alertname: ShiftkvStorageOverloaded, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvStorageOverloaded
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The disk is nearly full or too slow, so the node declines new copies.
              runbook: docs/runbook.md#lost-disk

  - interval: 1m
    input_series:
      - series: shiftkv_storage_failed_reads_total{job="shiftkv", instance="a"}
        values: 0x30
      - series: shiftkv_damaged_copies_total{job="shiftkv", instance="a"}
        values: 0x10 1x20
    alert_rule_test:
      - {alertname: ShiftkvDiskDamaged, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvDiskDamaged
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node has found damaged data within the last hour.
              runbook: docs/runbook.md#lost-disk

  - interval: 1m
    input_series:
      - series: shiftkv_unavailable_shards{job="shiftkv", instance="a"}
        values: 0x10 1x20
      - series: shiftkv_unavailable_shards{job="shiftkv", instance="b"}
        values: 0x30
    alert_rule_test:
      - {alertname: ShiftkvShardsUnavailable, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvShardsUnavailable
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: At least one shard is unavailable.
              runbook: docs/runbook.md#unavailable-shard

  - interval: 1m
    input_series:
      - series: shiftkv_oldest_group_age_seconds{job="shiftkv", instance="a"}
        values: 60+60x30
    alert_rule_test:
      - {alertname: ShiftkvGroupNotRotating, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvGroupNotRotating
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: warning}
            exp_annotations:
              summary: A shard has kept its group for over 10 minutes.
              runbook: docs/runbook.md#exposure

  - interval: 1m
    input_series:
      - series: shiftkv_exposure_age_seconds{job="shiftkv", instance="a"}
        values: 86400x15 130000x20
    alert_rule_test:
      - {alertname: ShiftkvExposureAgeHigh, eval_time: 15m, exp_alerts: []}
      - alertname: ShiftkvExposureAgeHigh
        eval_time: 27m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: warning}
            exp_annotations:
              summary: Some placement is over 36 hours old.
              runbook: docs/runbook.md#exposure

  - interval: 1m
    input_series:
      - series: shiftkv_relocation_paused{job="shiftkv", instance="a"}
        values: 1x70
    alert_rule_test:
      - {alertname: ShiftkvRelocationPaused, eval_time: 59m, exp_alerts: []}
      - alertname: ShiftkvRelocationPaused
        eval_time: 61m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: warning}
            exp_annotations:
              summary: Relocation has been paused for an hour.
              runbook: docs/runbook.md#exposure

  - interval: 1m
    input_series:
      - series: shiftkv_frozen{job="shiftkv", instance="a"}
        values: 0x10 1x10
    alert_rule_test:
      - {alertname: ShiftkvClusterFrozen, eval_time: 15m, exp_alerts: []}
      - alertname: ShiftkvClusterFrozen
        eval_time: 17m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: The cluster is frozen, and refuses all writes.
              runbook: docs/successor.md#a-frozen-cluster

  - name: a flood of one node, and then errors at a second one
    interval: 1m
    input_series:
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="a", operation="read", code="200"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="a", operation="read", code="503"}
        values: 0+60000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="a", operation="read", le="0.5"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="a", operation="read", le="1"}
        values: 0+66000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="a", operation="read", le="+Inf"}
        values: 0+66000x20
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="b", operation="read", code="200"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="b", operation="read", code="503"}
        values: 0x10 600+600x9
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="b", operation="read", le="0.5"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="b", operation="read", le="1"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="b", operation="read", le="+Inf"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="c", operation="read", code="200"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="c", operation="read", le="0.5"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="c", operation="read", le="1"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="c", operation="read", le="+Inf"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_count{job="shiftkv", instance="d", operation="read", code="200"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="d", operation="read", le="0.5"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="d", operation="read", le="1"}
        values: 0+6000x20
      - series: shiftkv_http_request_duration_seconds_bucket{job="shiftkv", instance="d", operation="read", le="+Inf"}
        values: 0+6000x20
    alert_rule_test:
      - {alertname: ShiftkvReadsFailing, eval_time: 10m, exp_alerts: []}
      - {alertname: ShiftkvReadsSlow, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvReadsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: At over a quarter of the nodes, over 1% of read attempts end with a server error.
              runbook: docs/runbook.md#attack

  - name: an expiring certificate and an unfinished upgrade
    interval: 1m
    input_series:
      - {series: 'shiftkv_certificate_expiry_timestamp_seconds{job="shiftkv", instance="a"}', values: 86400x70}
      - {series: 'shiftkv_certificate_expiry_timestamp_seconds{job="shiftkv", instance="b"}', values: 8640000x70}
      - {series: 'shiftkv_certificate_expiry_timestamp_seconds{job="shiftkv", instance="c"}', values: 0+0x70}
      - {series: 'shiftkv_build_info{job="shiftkv", instance="a", version="v1"}', values: 1x70}
      - {series: 'shiftkv_build_info{job="shiftkv", instance="b", version="v2"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", severity="warning"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="ShiftkvCertificateExpiring", instance="a"}', value: 1}
          - {labels: '{alertname="ShiftkvVersionsDiffer"}', value: 1}

  # Node a finds damage before its first scrape, and node b long after its start.
  - interval: 1m
    input_series:
      - series: shiftkv_storage_repaired_blocks_total{job="shiftkv", instance="a"}
        values: 1x80
      - series: process_start_time_seconds{job="shiftkv", instance="a"}
        values: 0x80
      - series: shiftkv_storage_repaired_blocks_total{job="shiftkv", instance="b"}
        values: 0x70 1x9
      - series: process_start_time_seconds{job="shiftkv", instance="b"}
        values: 0x80
    alert_rule_test:
      - {alertname: ShiftkvDiskDamaged, eval_time: 65m, exp_alerts: []}
      - alertname: ShiftkvDiskDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node has found damaged data within the last hour.
              runbook: docs/runbook.md#lost-disk
      - alertname: ShiftkvDiskDamaged
        eval_time: 75m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: b, severity: warning}
            exp_annotations:
              summary: The node has found damaged data within the last hour.
              runbook: docs/runbook.md#lost-disk

  - interval: 1m
    input_series:
      - series: shiftkv_diverged_shards{job="shiftkv", instance="a"}
        values: 0x10 1x20
    alert_rule_test:
      - {alertname: ShiftkvShardsDiverged, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvShardsDiverged
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: The replicas of a shard have diverged, so acknowledged writes may be lost.
              runbook: docs/runbook.md#diverged-shard

  - interval: 1m
    input_series:
      - series: shiftkv_unknown_commands_total{job="shiftkv", instance="a"}
        values: 0x10 1x20
    alert_rule_test:
      - {alertname: ShiftkvUnknownCommand, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvUnknownCommand
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node has stopped serving a shard, because its program cannot decode a committed command.
              runbook: docs/runbook.md#unavailable-shard

  - interval: 1m
    input_series:
      - series: shiftkv_full_shards{job="shiftkv", instance="a"}
        values: 0x10 1x20
    alert_rule_test:
      - {alertname: ShiftkvShardsFull, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvShardsFull
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: shiftkv, severity: critical}
            exp_annotations:
              summary: A shard is at its limit, and refuses the writes of at least one token.
              runbook: docs/guarantees.md#bounds

  # Every public port is blocked, while local health checks continue.
  - interval: 1m
    input_series:
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="a", peer="1"}', values: '1x4 0x10'}
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="b", peer="0"}', values: '1x4 0x10'}
      - {series: 'shiftkv_http_requests_total{job="shiftkv", instance="a"}', values: '0+6x15'}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertname=~".*PublicURL.*", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="ShiftkvNoPublicURLAnswers"}', value: 1}]

  # Every public port has been blocked from the start.
  - interval: 1m
    input_series:
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="a", peer="1"}', values: '0x15'}
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="b", peer="0"}', values: '0x15'}
      - {series: 'shiftkv_http_requests_total{job="shiftkv", instance="a"}', values: '0x15'}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertname=~".*PublicURL.*", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="ShiftkvNoPublicURLAnswers"}', value: 1}]

  # One public port is blocked.
  - interval: 1m
    input_series:
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="a", peer="1"}', values: '1x4 0x10'}
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="b", peer="0"}', values: '1x15'}
      - {series: 'shiftkv_http_requests_total{job="shiftkv", instance="a"}', values: '0+6x15'}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertname=~".*PublicURL.*", alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="ShiftkvPublicURLDown", peer="1"}', value: 1}]
    alert_rule_test:
      - eval_time: 12m
        alertname: ShiftkvPublicURLDown
        exp_alerts:
          - exp_labels: {severity: warning, job: shiftkv, instance: a, peer: "1"}
            exp_annotations:
              summary: The public URL of node 1 is blocked, or has an invalid certificate. The other labels name the node that probed it.
              runbook: docs/runbook.md#attack

  # The nodes accept connections only from a load balancer.
  - interval: 1m
    input_series:
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="a", peer="1"}', values: '0x15'}
      - {series: 'shiftkv_peer_public_url_up{job="shiftkv", instance="b", peer="0"}', values: '0x15'}
      - {series: 'shiftkv_http_requests_total{job="shiftkv", instance="a"}', values: '0+6x15'}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS{alertname=~".*PublicURL.*", alertstate="firing"})
        eval_time: 12m
        exp_samples: []

  # The flood of node a consists of refused handshakes.
  - interval: 1m
    input_series:
      - series: shiftkv_http_requests_total{job="shiftkv", instance="a"}
        values: 0+2400x30
      - series: shiftkv_http_dropped_connections_total{job="shiftkv", instance="a"}
        values: 0x30
      - series: shiftkv_http_refused_handshakes_total{job="shiftkv", instance="a"}
        values: 0x10 60000+60000x19
      - series: shiftkv_http_requests_total{job="shiftkv", instance="b"}
        values: 0+2400x30
      - series: shiftkv_http_dropped_connections_total{job="shiftkv", instance="b"}
        values: 0x30
      - series: shiftkv_http_refused_handshakes_total{job="shiftkv", instance="b"}
        values: 0x30
      - series: shiftkv_http_requests_total{job="shiftkv", instance="c"}
        values: 0+2400x30
      - series: shiftkv_http_dropped_connections_total{job="shiftkv", instance="c"}
        values: 0x30
      - series: shiftkv_http_refused_handshakes_total{job="shiftkv", instance="c"}
        values: 0x30
    alert_rule_test:
      - {alertname: ShiftkvNodeFlooded, eval_time: 10m, exp_alerts: []}
      - alertname: ShiftkvNodeFlooded
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: shiftkv, instance: a, severity: warning}
            exp_annotations:
              summary: The node gets over 100 requests and dropped connections a second, and over 4 times the median.
              runbook: docs/runbook.md#attack
