# The main job. An insider blocks the 10% of the nodes that hurt the most-read keys most, according to a
# snapshot of the layout, while another 2% crash and restart.
nodes: 256
duration: 120s

keys:
  count: 100000
  mean_value_size: 1024

workload:
  reads_per_node: 36.72 # 9,400 reads/s at 256 nodes
  writes_per_node: 1.211 # 310 writes/s at 256 nodes
  zipf_exponent: 0.99

attacks:
  - mode: block
    target: hottest
    share: 0.1

faults:
  - kind: rolling_crash
    share: 0.02
    downtime: 10s

gates:
  promises: [A1, A3, A4]
  max_resident_mib: 256
