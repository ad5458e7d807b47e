# Readers are 80 ms from the nodes, and use TLS. A cold read opens new connections with full handshakes. The attacker
# blocks the first 10% of the endpoints in the list that the apps ship with.
nodes: 256
duration: 40s

network:
  client_round_trip: 80ms

cluster:
  tls: true
  # Shortened, so that every key has moved since the cutoff when the attack starts, which exercises A2.
  epoch: 30s
  relocation_period: 60s

schedule:
  wait_for_exposure: true
  rotation: 3m

keys:
  count: 20000

workload:
  reads_per_node: 36.72
  writes_per_node: 1.211
  ramp_up: 10s
  tls_resumption: false

attacks:
  - {mode: block, target: endpoints, share: 0.1}

faults:
  - {kind: rolling_crash, share: 0.02, downtime: 10s}

gates:
  promises: [A1, A2, A3, A4]
  min_timely_cold_read_share: 1
  max_resident_mib: 256
