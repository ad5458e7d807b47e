# Distance between sites

A node had one base round trip for all peers, so a mix of distances looked like queueing. In the simulator, 192 nodes at three sites 30, 80 and 150 ms
apart refused or failed 2,111 of 84,000 reads on idle machines. `rpc.RoundTrips` now measures the distance of each peer apart from the excess that all peers share.
