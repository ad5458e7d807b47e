# A continuous backup is killed at random while an insider blocks 10% of the nodes, groups rotate, nodes crash, and once
# all nodes are killed. It must miss no change, and end equal to the cluster.
nodes: 64
duration: 180s

cluster:
  epoch: 10s
  relocation_period: 5m

keys:
  count: 20000

workload:
  reads_per_node: 20
  writes_per_node: 5
  delete_share: 0.1
  conditional_share: 0.25

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}
  - {kind: kill_all, start: 90s, downtime: 2s}
  - {kind: lose_write_replies, share: 0.02}

mirror:
  kill_interval: 8s
  max_downtime: 1s
  base_interval: 30s

gates:
  min_success_share: 0.8
