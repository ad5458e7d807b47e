# The attack of insider.yaml on three distant zones, each with a third of the nodes and of the clients. A read must take
# about one round trip to the nearest majority, and the distances must raise no alert.
nodes: 256
duration: 120s

zones:
  - {name: east, round_trips: [0s, 30ms, 80ms]}
  - {name: west, round_trips: [30ms, 0s, 150ms]}
  - {name: europe, round_trips: [80ms, 150ms, 0s]}

keys:
  count: 100000
  mean_value_size: 1024

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211
  zipf_exponent: 0.99

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4]
  min_timely_read_share: 1
  max_median_round_trips: 1.3
  health_check: true
  max_resident_mib: 256
