# Measuring with independent readers

## The problem

The harness sent all reads through at most 64 clients, whose congestion windows and suspicions protected the nodes. Two million
phones share neither. Its flood had 925 reads/s a node, and lost most packets. So overload and flood gates passed for the wrong reason.

## Thousands of apps in 20,000 descriptors

| Option | Result |
|---|---|
| Each app keeps its own connections | Not built: 16,384 apps with a few nodes each, and a flood, exceed the descriptor limit. |
| A connection pool option in the client | Not built: it is public API for a test, and the released client could not be measured with it. |
| Virtual connections through `DialContext` | Chosen. An app borrows a real connection from request to response. The pool adds TLS. |

A warm app that moved to another node usually found a connection there, which a phone would not. [It now dials](clients-in-a-congestion.md).

Mistakes on the way, all seen on a shared machine:

- A virtual dial succeeded at once, also to a blocked node. The released client takes a completed dial as proof of a reachable
  node, and delays its hedge. The dial now needs a real connection.
- The histogram of the generator's lag had a mutex, which had 82% of all mutex wait in a burst of 12,800 reads/s. It is now atomic counters.
- At the descriptor limit, 1.5 million dials in 10 s each created a socket and closed it. Dials took 37% of the generator's CPU time.
  They now fail without a system call for 2 ms. That limit is also a shared window, so A9 cannot pass if it held an attempt back.
- The released client has a goroutine for each endpoint. With 4,096 apps of 16 endpoints, stacks took over 100 MB and a collection up to seconds, in a run
  that had collapsed. To measure that client, use 2,048 apps of 8 endpoints: at half of the rate, 6 MB and 15 to 30 ms.

## Capacity and r

A9 needs loads of exactly 2 and 10 times the capacity, so a run measures that first. A trial of 5 s with a deadline of 2 s could exceed the
capacity by 40% without a miss, so only the answers within the trial count. The nodes share 2 cores by affinity; a cgroup quota would need privileges.

The bare refusal is measured on one thread with 64 requests waiting, so that it never sleeps. That, and a read's cost that includes idle work and
writes, give the lowest r, and so the strictest ideal. For the released nodes with keep-alive, r was 0.009.
The released client turned twice the capacity into attempts at 10 times.

## The flood

A stream has one connection and one request in progress, so "all that the target accepts" needs no rate. The handshake flood repeats one
ClientHello and closes after the first byte of the answer: the node pays for the key exchange and the signature, and the sender for neither.
Only answered reads enter the history. On 20 released nodes, a flood of 2 without loss raised the others' requests 4.0 times.

## The generator's cost

One full-scale generator's rates, 4,700 reads/s and a flood of 11,800 a second, took 1.6 of 8 cores against 8 nodes. While an overloaded cluster
answers nothing, each read holds about ten attempts, and the generator took 6 to 12 cores, with collections of up to 440 ms. All three such runs of `overload.yaml`,
on a busy machine, were invalid. With the nodes on one core instead of two, the preload did not complete there.
