# Prometheus alert rules for one cluster, scraped as the job shiftkv. alerts_test.yaml tests them.
groups:
  - name: shiftkv
    rules:
      - alert: ShiftkvNoNodeScraped
        expr: absent(up{job="shiftkv"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node answers scrapes, so the other alerts cannot fire.
          runbook: docs/runbook.md#power-loss

      - alert: ShiftkvManyNodesDown
        # avg() has rounding errors, and can miss exactly 5%.
        expr: 20 * sum by (job) (1 - up{job="shiftkv"}) >= count by (job) (up{job="shiftkv"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: At least 5% of the nodes do not answer scrapes.
          runbook: docs/runbook.md#attack

      - alert: ShiftkvZoneDown
        expr: avg by (job, zone) (up{job="shiftkv", zone!=""}) < 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Most nodes of one zone do not answer scrapes.
          runbook: docs/runbook.md#lost-zone

      - alert: ShiftkvNodeDown
        expr: up{job="shiftkv"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node has not answered scrapes for 10 minutes.
          runbook: docs/runbook.md#node-that-does-not-start

      # Nodes that accept connections only from a load balancer never answer a probe, but they receive requests.
      - alert: ShiftkvNoPublicURLAnswers
        expr: |
          max by (job) (shiftkv_peer_public_url_up) == 0
          and (max by (job) (max_over_time(shiftkv_peer_public_url_up[1d])) == 1 or sum by (job) (rate(shiftkv_http_requests_total[2m])) == 0)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node's public URL answers its peer with a valid certificate, so clients cannot reach the cluster.
          runbook: docs/runbook.md#attack

      - alert: ShiftkvPublicURLDown
        expr: shiftkv_peer_public_url_up == 0 and on (job) max by (job) (shiftkv_peer_public_url_up) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The public URL of node {{ $labels.peer }} is blocked, or has an invalid certificate. The other labels name the node that probed it.
          runbook: docs/runbook.md#attack

      - alert: ShiftkvNodeNotReady
        expr: shiftkv_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node runs, but is not ready.
          runbook: docs/runbook.md#node-that-does-not-start

      - alert: ShiftkvNodeRestarting
        expr: changes(process_start_time_seconds{job="shiftkv"}[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: The node has restarted at least 3 times in 15 minutes.
          runbook: docs/runbook.md#node-that-does-not-start

      # A flooded node refuses most of its flood, and readers avoid it. A cause that readers notice affects most nodes.
      - alert: ShiftkvReadsFailing
        expr: |
          4 * count by (job) (
            sum by (job, instance) (rate(shiftkv_http_request_duration_seconds_count{operation="read", code=~"5.."}[2m]))
            / sum by (job, instance) (rate(shiftkv_http_request_duration_seconds_count{operation="read"}[2m])) > 0.01)
          > count by (job) (sum by (job, instance) (rate(shiftkv_http_request_duration_seconds_count{operation="read"}[2m])) > 0)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: At over a quarter of the nodes, over 1% of read attempts end with a server error.
          runbook: docs/runbook.md#attack

      - alert: ShiftkvReadsSlow
        expr: |
          4 * count by (job) (
            histogram_quantile(0.99, sum by (job, instance, le) (rate(shiftkv_http_request_duration_seconds_bucket{operation="read"}[2m]))) > 0.5)
          > count by (job) (sum by (job, instance) (rate(shiftkv_http_request_duration_seconds_bucket{operation="read", le="+Inf"}[2m])) > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: At over a quarter of the nodes, the 99th percentile of read latency exceeds 500 ms.
          runbook: docs/runbook.md#attack

      - alert: ShiftkvWritesFailing
        expr: |
          sum by (job) (rate(shiftkv_http_request_duration_seconds_count{operation="write", code=~"5.."}[2m]))
          / sum by (job) (rate(shiftkv_http_request_duration_seconds_count{operation="write"}[2m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of write attempts end with a server error.
          runbook: docs/runbook.md#attack

      - alert: ShiftkvLoadImbalance
        expr: |
          max by (job) (rate(shiftkv_http_requests_total[2m]) + rate(shiftkv_peer_requests_total[2m]))
          > 4 * avg by (job) (rate(shiftkv_http_requests_total[2m]) + rate(shiftkv_peer_requests_total[2m]))
          > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node handles over 100 requests a second, and over 4 times the mean.
          runbook: docs/runbook.md#attack

      # The rule of "shiftkv top". ShiftkvLoadImbalance misses refused handshakes, and its mean rises with the flood.
      - alert: ShiftkvNodeFlooded
        expr: |
          rate(shiftkv_http_requests_total[2m]) + rate(shiftkv_http_dropped_connections_total[2m]) + rate(shiftkv_http_refused_handshakes_total[2m]) > 100
          > on (job) group_left 4 * quantile by (job) (0.5,
            rate(shiftkv_http_requests_total[2m]) + rate(shiftkv_http_dropped_connections_total[2m]) + rate(shiftkv_http_refused_handshakes_total[2m]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node gets over 100 requests and dropped connections a second, and over 4 times the median.
          runbook: docs/runbook.md#attack

      - alert: ShiftkvConnectionsDropped
        expr: rate(shiftkv_http_dropped_connections_total[2m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node evicts or refuses over 10 connections a second.
          runbook: docs/runbook.md#attack

      # Assumes an epoch of at most a few minutes.
      - alert: ShiftkvRotationStalled
        expr: sum by (job) (rate(shiftkv_rotations_total[10m])) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: No group has rotated for 20 minutes.
          runbook: docs/runbook.md#exposure

      - alert: ShiftkvStorageOverloaded
        expr: shiftkv_storage_overloaded == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk is nearly full or too slow, so the node declines new copies.
          runbook: docs/runbook.md#lost-disk

      # A node verifies its disk at its start, and increase() misses what it counts before its first scrape.
      - alert: ShiftkvDiskDamaged
        expr: |
          increase(shiftkv_storage_failed_reads_total[1h]) > 0
          or increase(shiftkv_damaged_copies_total[1h]) > 0
          or increase(shiftkv_storage_repaired_blocks_total[1h]) > 0
          or (shiftkv_storage_repaired_blocks_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: The node has found damaged data within the last hour.
          runbook: docs/runbook.md#lost-disk

      - alert: ShiftkvCertificateExpiring
        expr: (shiftkv_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: A TLS certificate of the node has expired, or expires within 7 days.
          runbook: docs/runbook.md#certificates-and-versions

      - alert: ShiftkvVersionsDiffer
        expr: count by (job) (count by (job, version) (shiftkv_build_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The nodes have run different software versions for an hour.
          runbook: docs/runbook.md#certificates-and-versions

      - alert: ShiftkvShardsUnavailable
        expr: max by (job) (shiftkv_unavailable_shards) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: At least one shard is unavailable.
          runbook: docs/runbook.md#unavailable-shard

      - alert: ShiftkvShardsDiverged
        expr: max by (job) (shiftkv_diverged_shards) > 0
        labels: {severity: critical}
        annotations:
          summary: The replicas of a shard have diverged, so acknowledged writes may be lost.
          runbook: docs/runbook.md#diverged-shard

      # The shard stays available while a majority of its members runs, so no other alert shows this.
      - alert: ShiftkvUnknownCommand
        expr: shiftkv_unknown_commands_total > 0
        labels: {severity: warning}
        annotations:
          summary: The node has stopped serving a shard, because its program cannot decode a committed command.
          runbook: docs/runbook.md#unavailable-shard

      - alert: ShiftkvShardsFull
        expr: max by (job) (shiftkv_full_shards) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A shard is at its limit, and refuses the writes of at least one token.
          runbook: docs/guarantees.md#bounds

      # 10 times the default epoch of 60 s. Scale it with the epoch of the cluster.
      - alert: ShiftkvGroupNotRotating
        expr: max by (job) (shiftkv_oldest_group_age_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A shard has kept its group for over 10 minutes.
          runbook: docs/runbook.md#exposure

      # 1.5 times the default relocation period of 24 h. Scale it with the period of the cluster.
      - alert: ShiftkvExposureAgeHigh
        expr: max by (job) (shiftkv_exposure_age_seconds) > 36 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some placement is over 36 hours old.
          runbook: docs/runbook.md#exposure

      - alert: ShiftkvClusterFrozen
        expr: max by (job) (shiftkv_frozen) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The cluster is frozen, and refuses all writes.
          runbook: docs/successor.md#a-frozen-cluster

      - alert: ShiftkvRelocationPaused
        expr: max by (job) (shiftkv_relocation_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Relocation has been paused for an hour.
          runbook: docs/runbook.md#exposure
