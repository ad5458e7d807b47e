# Watches in the clients

A client must tell its app whether its copy is current (W2), never go back in a key's history (W1), and leave a blocked node within 10 s (W3), with two million others doing the same.

## The age of a proof

The first draft of the contract had a bare `current` event. That says nothing once the event has waited in a proxy, a socket or a frozen tab.

| Option | Result |
|---|---|
| Current for 3 s after the event arrives | False after any delay. A stream that a proxy delays by a constant minute looks perfect. |
| A wall-clock time in the event | Needs the device's clock to be right within a fraction of a second. Writes need only 5 minutes. |
| **The proof's age since the request arrived, added to the client's send time** | A lower bound on the client's own clock. It needs only similar rates: the client allows 100 ppm, and the node ends a stream after 30 minutes. |

The time from the client's send to the node shortens every proof of that stream. Proofs come every 1.5 s and are up to 0.5 s old, which leaves 0.9 s of the client's 2.9 s.
Go and Python take the time after their handshakes. `fetch` hides them, so the JavaScript client first opens the connection with `GET /livez`. A test with 2 s of handshakes covers that.

Monotonic clocks and timers stop while a machine sleeps. So the clients add each forward step of the wall clock to their time, and look at it at least once a second.

The API returns changes and the status together. With separate events, the status would wait behind a backlog of changes, and a slow app would keep its last `current`.

## One stream at a time

Opening the next stream before closing the old one would hide reconnections. But an absence has no version, so a client cannot order the 404 of one stream against the value of another.
Instead it closes first, and the node reads every key after the request has arrived. Attempts still overlap, which is safe because none delivers until one has won.

A value that is older than the known version is dropped, and the stream's proofs do not count until that key is confirmed. The other keys keep flowing.

## Reconnecting

The status ends when the proof expires. The stream stays open for a random 0 to 1 s more, which is also the jitter, so a short stall moves only some followers.
Bytes postpone that deadline at 8 KiB a second. With a fixed deadline, a value of 1 MiB on a slow link would never arrive.

Attempts go to uniformly random nodes, 0.5 s apart, and the interval grows by a fifth up to 5 s. Seven start within 5 s, and all seven fail with a probability of 0.12^7, or 4 in 10 million.
Doubling would allow only four, and 2 in 10,000. The interval resets only after a stream was current for 5 s.
The first version drew the delay after a stream's end from 0 to 5 s. Against nodes that accept a stream and end it at once, that gave 0.40 attempts a second instead of 0.20.

A node that has sent its headers gets 1 s before the next attempt, because of the reconnecting run below. Behind nodes whose peers are blocked, seven attempts then take 6 s.
An `end` as the first event used to win the race and cancel the other attempts. It is now a failure of its own attempt.

The read policy was not reused: it hedges after tens of milliseconds and keeps to one node, whereas a first event takes hundreds, and streams should spread.
There is no fallback to polling, because it would add load exactly when watches fail.

Go parses events with `tmaxmax/go-sse`. The other two packages have no dependencies, and browsers load the JavaScript one without a bundler, so each has a parser of about 30 lines.

## In the harness

Each follower has its own client. The checker needs samples of the status that are certain, so a follower notes the time first and then asks for the status.
An absence stands for any delete that was called before the instant in question, because a client reports no second absence.

## Runs

All have 128 nodes on a 32-core machine, which was idle unless noted, and no violation of W1 or W2.

| Commit | Scenario, seed | Result |
|---|---|---|
| `bedf379b` | `followers`, 1 | Invalid, with the generator 1.4 s late: 90.7% within 1 s, and 28,064 misses of A1 |
| `bedf379b` | `followers-reconnecting`, 1 | Invalid, 2.8 s late: 57.0%, the longest 51 s, and 157,083 misses. Each follower made about 25 attempts in 140 s. |
| `bedf379b` | `flood-watches`, 1 | 99.79%, no miss, A3 2.86, but A8 1.65 |
| `d63934bd` | `followers`, 1 and 3 | Passed, as in [the figures](earlier-figures.md#followers) |
| `d63934bd` | `followers-reconnecting`, 2 | A1 and A3 held, and W3 did not: 97.9% |
| After `544752c4` | `flood-watches`, 1, with a sweep of 15,000 keys | Passed: 99.82%, no miss, A3 3.16, A8 1.18 |
| After `544752c4` | The same with a sweep of every key, and almost no flood | A8 1.31 |
| After `544752c4` | `followers-reconnecting`, 2 | No result within 280 s. The host withheld over a third of the machine's processor time. |
| `20edeb44` | `followers-reconnecting`, 2 and 1, on a shared machine with priority | Both valid, and passed: 99.48% and 99.63%, with no miss |

The invalid runs were the harness's fault: its followers took about 9 cores, a third of that in Go's scheduler. One processor for each process, fewer samples and a slower
status timer together took 7,840 followers from 1.06 to 0.40 cores. They were not measured apart.

About half of the excess in the A8 of 1.65 was the sweep, which added 1,700 reads a second during the attack only: without a flood it gives 1.31. The flood with that sweep has not been repeated.

In the reconnecting run, 31,000 reconnections took 82,000 attempts. On 40 nodes each took 1.13, and its first event came after 0.2 s. So the probable cause is that 31,000 connections in one second
slow the one machine, until first events take longer than the 0.5 s between attempts. The delay of 1 s above answers that, and [a node's read budget](bug-watch-read-budget-debt.md) may have added to it. With both fixes, seed 2 made 49,000 attempts beyond each follower's first. They were not measured apart.
