# A continuous backup stays down for longer than the cluster keeps changes. It must report the gap, miss nothing outside
# it, and end equal to the cluster.
nodes: 16
duration: 90s

cluster:
  epoch: 5s

keys:
  count: 5000

workload:
  reads_per_node: 20
  writes_per_node: 10
  delete_share: 0.1

mirror:
  kill_interval: 8s
  max_downtime: 1s
  outage: 60s
  feed_retention: 10s
