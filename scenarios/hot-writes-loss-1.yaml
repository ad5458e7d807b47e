# No attacker. The most-read key takes 280 more writes/s, its rate at full scale, and 1% of all peer packets are lost.
nodes: 256
duration: 60s

network:
  peer_loss_percent: 1

keys:
  count: 100000
  mean_value_size: 1024

workload:
  reads_per_node: 36.72 # 9,400 reads/s at 256 nodes
  writes_per_node: 1.211 # 310 writes/s at 256 nodes
  hottest_key_writes: 280
  zipf_exponent: 0.99

gates:
  promises: [A1, A3, A4]
  max_resident_mib: 256
