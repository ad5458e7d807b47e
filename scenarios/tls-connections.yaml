# insider.yaml with a new TLS connection for every read. A reader app picks a random node, for which it rarely
# has a session ticket, so every handshake is a full one.
nodes: 256
duration: 120s

cluster:
  tls: true

keys:
  count: 100000
  mean_value_size: 1024

workload:
  reads_per_node: 36.72 # 9,400 reads/s at 256 nodes
  writes_per_node: 1.211 # 310 writes/s at 256 nodes
  zipf_exponent: 0.99
  new_connection_share: 1
  tls_resumption: false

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
