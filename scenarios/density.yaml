# The density of the whole job, 49,000 keys a node and 780,000 a shard, on 64 nodes. It needs 130 GB of disk.
nodes: 64
duration: 120s

cluster:
  shards: 4

schedule:
  preload: 30m

keys:
  count: 3136000
  sweep_count: 20000

workload:
  reads_per_node: 36.62
  writes_per_node: 1.221

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, A5, A6, A7]
  max_resident_mib: 256
