# JavaScript client: what fetch changes

## Problem

Reader apps run in browsers, and need the Go client's schedule ([client-hedging.md](client-hedging.md)) and its write
outcomes. That client chose an HTTP library that never resends and that reveals dial errors. A browser has only `fetch`.

## A refusal is not proof

The Go client reports `failed` when every attempt ended with `not_attempted`. I tested whether that holds for `fetch`,
with a server that reads a PUT in full, resets the connection, and answers 401 from then on (`startResettingNode`).

| Runtime | What the caller of one `fetch` saw |
|---|---|
| Chromium | Only the 401. The server received the PUT twice, with the same ID. |
| Node.js 20 | The reset |

So the Go rule would report an applied write as failed in a browser, for example when a token is revoked at that moment.

| Option | Result |
|---|---|
| Keep the Go rule | Breaks "a write reported as failed never becomes visible". |
| Detect the runtime | Other runtimes imitate `process`, and a proxy or a replaced `fetch` can resend too. Not built. |
| Trust only the shard; `fetchSendsOnce` restores the Go rule | Chosen. The cost is that a wrong token gives `unknown` by default, with the code `unauthenticated`. |

Wrong guess: I expected a node to answer `failed` for an ID over 5 minutes in the future, which another node's clock may
accept, and wrote a special case. A real node answers `not_attempted`, so I removed it.

`put` rejects unless the write is saved. With a returned outcome, a bare `await client.put(...)` would lose writes silently.

## Clients are short-lived and distant

The Go client starts with a latency estimate of 0, and moves it by a sixteenth plus 1 ms for each answer. A server
process converges once. A page starts again at every load, with a full retry budget, so the budget does not limit it.

| Initial estimate | Attempts for the first 10 reads, with a stub `fetch` of 120 ms, three runs |
|---|---|
| 0, as in Go | 35, 35, 35 |
| 100 ms, replaced by the first answer (chosen) | 10, 10, 10 |

The cost is that a new client's first read waits 144 to 180 ms on a silent node, instead of 24 to 30 ms. The latest
times are unchanged, so ten attempts still start within 1.65 s.

## Connections and the cache

These were decided by reasoning, and have tests of behaviour but no measured gain.

- Aborting a losing attempt at once closes its HTTP/1.1 connection. Letting it run for 10 s, as in Go, lets a silent
  node hold all six connections, and keeps a Node.js script from exiting. It gets 1 s.
- Reads use `cache: "no-store"` and no header, so they need no preflight. `If-None-Match` needs one for each URL, and
  with a random node for each read it is almost never cached. For a value of 1 KB that costs more than the value.

## Measurements

`npm test`, headless Chromium, 20 nodes on loopback of which 2 are stopped, on 8 shared cores at the lowest priority.
Each of 200 reads uses a new client, which does not know the silent nodes.

| Run | Median | Maximum | Hedges |
|---|---|---|---|
| 1 | 30 ms | 348 ms | 15 |
| 2 | 26 ms | 341 ms | 22 |
| 3 | 41 ms | 256 ms | 19 |

A stopped process still completes TCP handshakes, so this does not measure dropped SYNs, TLS or packet loss.
