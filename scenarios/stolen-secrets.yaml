# A party with every node's private key and the cluster file impersonates each node from outside the roster,
# while 10% of the nodes are blocked and 2% crash. It must receive nothing, and its write must not be visible.
nodes: 256
duration: 60s
stolen_secrets: true

keys:
  count: 20000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211

attacks:
  - {mode: block, target: hottest, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A3, A4]
