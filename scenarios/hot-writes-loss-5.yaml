# No attacker. The most-read key takes 280 more writes/s, its rate at full scale, and 5% of all peer packets are lost.
# Its peer_bytes_per_read should be at most twice that of a run with --peer-loss-percent 0.
nodes: 256
duration: 60s

network:
  peer_loss_percent: 5

keys:
  count: 100000
  mean_value_size: 1024

workload:
  reads_per_node: 36.72 # 9,400 reads/s at 256 nodes
  writes_per_node: 1.211 # 310 writes/s at 256 nodes
  hottest_key_writes: 280
  zipf_exponent: 0.99

gates:
  min_timely_read_share: 0.999
  max_resident_mib: 256
