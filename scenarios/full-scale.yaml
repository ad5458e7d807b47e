# The whole job, for several machines: 4,096 nodes with default settings, 150,000 reads/s and 5,000 writes/s,
# 409 nodes blocked and 2% crashing. It holds a tenth of the 200 million keys.
nodes: 4096
duration: 10m

schedule:
  startup: 45s
  preload: 4m
  snapshot: 25s
  rotation: 85s
  recovery: 25s
  final_read: 30s

keys:
  count: 20000000

workload:
  reads_per_node: 36.62
  writes_per_node: 1.221

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, A5, A6, A7]
  max_resident_mib: 128
