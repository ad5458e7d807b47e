# A small attack that takes under a minute on 2 cores: 2 of 20 nodes are blocked, and 1 more is down.
nodes: 20
duration: 15s

cluster:
  epoch: 5s

schedule:
  baseline: 3s
  recovery: 3s

keys:
  count: 1000

workload:
  reads_per_node: 10
  writes_per_node: 1

attacks:
  - mode: block
    target: hottest
    share: 0.1

faults:
  - kind: rolling_crash
    share: 0.02
    downtime: 5s

gates:
  promises: [A1, A4]
