# While an insider blocks 10% of the nodes, half of them are upgraded and taken back, all reachable ones are upgraded, and
# the upgrade is finalized. The blocked nodes then return with the old program. It needs --next-program.
nodes: 64
duration: 120s

# The blocked nodes become absent after 10 epochs, during the upgrade.
cluster:
  epoch: 15s

keys:
  count: 20000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

attacks:
  - {mode: block, target: hottest, share: 0.1}

upgrade:
  timeout: 20m

gates:
  promises: [A1, A3, A4]
  min_timely_read_share: 1
  max_resident_mib: 256
