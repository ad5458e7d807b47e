# Write results stopped expiring after an outage

**Found by** the independent test of the core: `core/write_id_floor_lags_after_outage`.

**Symptom.** With the floor a day behind, the shard filled with results and refused every write.

**Cause.** The floor gained only 0.25 s a second on the clocks. With an epoch below 18 s it never moved, because each new group restarts the wait for its first step.

**Fix.** Once 16,384 results are over 24 minutes above the floor, it moves to the oldest of them, but still stays 19 minutes behind a majority of the clocks.
Following the clocks alone would let a brief jump of all of them put the floor in the future, which refuses every write.

**Cost.** After an outage, older results expire once there are that many new ones.

**Tests.** `TestWriteIDFloorCatchesUpAfterOutage` in the simulator.
