# The attacker opens watches of 32 keys that nobody else follows, and replaces each after about 2 s. Half of the flooded
# nodes lose no packets, so they receive all of them. The cost must stay there, and other followers must not notice.
nodes: 128
duration: 60s

keys:
  count: 100000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

followers:
  per_node: 100
  hot_share: 0.5

attacks:
  - {mode: flood, target: hottest, share: 0.1, lossless_share: 0.5, flood_requests: watches, flood_connections: 1000, flood_reads_per_node: 500}

gates:
  promises: [A1, A3, A4, A8, W3]
  max_resident_mib: 256
