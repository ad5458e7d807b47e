# The fan-out of a write on a busy link

## The problem

In a retry storm, one link stayed full for 25 s after the reads had been shed. `TestMeasureSlowHosts` now lists the datagrams of its busiest host, which confirmed that this is a leader's.
Its appends rose from 0.55 to 1.7 datagrams for each read. Three rules counted on fixed times that a queue exceeds:

- While an entry was undecided, every member got a heartbeat each 100 ms. Its response caused a probe, and that another response.
- After a loss or an election, each response to a heartbeat made Raft send the same entries again, behind their first copy.
- Batches left at their normal interval, each with a response from every member.

## The rules

- A leader measures the latency of its appends. Until an append exceeds the resulting timeout, that member gets no repeat, no probe and no heartbeat (`tstore/append_timing.go`).
- In a large group, a batch waits while the last one's commit is late, and its interval grows to three times that latency, within the existing limit on lingering.

`TestQueuesDoNotRaiseTheCostOfReplication` delays each Raft message by 60 ms. Those of 200 writes rose from 1,344 to 3,920 before, and now fall to 992.
