# The attacker blocks candidate sets and times its own reads of one key, to find that key's current group. It
# regularly blocks its best set for longer than a read's deadline. See journal/probing.md.
nodes: 256
duration: 180s

keys:
  count: 20000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

probing:
  share: 0.1
  trial_time: 100ms
  search_time: 15s
  best_set_time: 3s
  observation_window: 45s

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4, A5, A7]
