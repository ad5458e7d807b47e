# upgrade.yaml, in which commands, the nodes that they use, and stopping and starting nodes are killed in every step.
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
  kill_share: 0.2

gates:
  promises: [A1, A3, A4]
  min_timely_read_share: 1
  max_resident_mib: 256
