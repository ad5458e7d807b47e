# The whole job, for several machines: 4,096 nodes with default settings, 150,000 reads/s and 5,000 writes/s,
# and 2% crashing. 409 nodes are blocked for 10 minutes, and then 409 are flooded for 10 minutes. It holds a
# tenth of the 200 million keys.
nodes: 4096
duration: 20m10s

schedule:
  startup: 15s
  preload: 345s
  snapshot: 30s
  rotation: 80s
  recovery: 20s
  final_read: 30s

keys:
  count: 20000000

workload:
  reads_per_node: 36.62
  writes_per_node: 1.221
  ramp_up: 45s

attacks:
  - {mode: block, target: hottest, share: 0.1, duration: 10m}
  - {mode: flood, target: hottest, share: 0.1, start: 10m10s}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, A5, A6, A7, A8]
  max_resident_mib: 256
