# A cluster in three distant zones that is sized for 15% blocked. The insider blocks that share, and other nodes for each
# pulse, so that no rotation can avoid them. Another 2% crash and restart.
nodes: 256
duration: 120s

cluster:
  blocked_percent: 15

zones:
  - {name: east, round_trips: [0s, 30ms, 80ms]}
  - {name: west, round_trips: [30ms, 0s, 150ms]}
  - {name: europe, round_trips: [80ms, 150ms, 0s]}

keys:
  count: 100000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

attacks:
  - {mode: block, target: hottest, share: 0.15, on_time: 20s, moving: true}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4]
  min_timely_read_share: 1
  health_check: true
  max_resident_mib: 256
