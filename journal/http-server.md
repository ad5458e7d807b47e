# The HTTP server: fasthttp for HTTP/1.1, net/http for HTTP/2

The listener now uses only the parser of fasthttp. [request-overhead.md](request-overhead.md) says why.

## Problem

A whole 1 KB read should cost under 50 µs of server CPU, and net/http alone was known to cost 35 to 45 µs.
fasthttp is cheaper, but has no HTTP/2, which browsers use. A node must also stay under 80 MiB and keep serving
other clients while one floods it.

## Options

The handlers take a request and return a response of their own types, so each library needs only an adapter.
Both are in the tree: `Config.UseNetHTTP` selects net/http for HTTP/1.1.

`GOMAXPROCS=2 go test ./internal/httpapi -run '^$' -bench Read -benchtime 1x`, three runs, on a shared 32-core AMD
EPYC virtual machine with a load average of 10 to 15. The server is a child process with one core and a backend that
answers at once, so the figures leave out the protocol. 64 readers on loopback.

| Server | Server µs a read | Reads/s |
|---|---|---|
| fasthttp | 22.1, 22.5, 22.6 | 40,400 to 44,300 |
| net/http, HTTP/1.1 | 34.7, 36.1, 38.5 | 26,300 to 29,200 |
| fasthttp with TLS | 24.0, 25.2, 30.9 | 32,300 to 40,400 |
| net/http, HTTP/2 with TLS | 75.3, 76.2, 82.6 | 12,100 to 13,200 |
| fasthttp, a new connection for each read | 73.0, 78.2, 78.5 | 13,100 to 13,600 |
| fasthttp, a new resumed TLS connection for each read | 504, 536, 540 | 1,900 to 2,000 |

**Decision: fasthttp, with connections that negotiate `h2` handed to net/http.** fasthttp saves about 14 µs, which
leaves 27 µs for the protocol instead of 14, and browsers lose nothing. HTTP/2 costs three times as much as HTTP/1.1
over TLS, but a browser's read is dominated by the handshake, which costs twenty times as much.

That handshake is the real cost of a reader app, and no HTTP library changes it. Ticket keys are also per node, so
an app that picks one of 4,096 nodes at random will rarely resume at all. Shared ticket keys would be a cluster-wide
secret, which the design avoids. Neither a full handshake nor cheaper key exchanges were measured.

## What the source of fasthttp 1.80 showed

- A streamed body that ends before its `Content-Length` returns `io.EOF`. `io.ReadAll` would have stored a truncated
  value as saved. The handler uses `io.ReadFull`, and a test cuts a body short.
- Without streaming, the whole body is read before the handler can check the token. With it, `MaxRequestBodySize`
  only limits the prefetch, so it is 1.
- Multipart bodies are parsed by default. That is off, since a value may have any content type.
- `Path()` is normalized; `Header.RequestURI()` is raw.
- `Serve` has a worker pool with a periodic cleaner. The listener has its own accept loop and calls `ServeConn`.
- Wrong guess: I tried to avoid the goroutine that refreshes `Date` each second by setting the header myself.
  fasthttp drops that header in any spelling. One wake-up a second remains, once the node has sent a response.

## Overload

One weighted semaphore with max-min fairness serves reads, writes, token checks and response bytes. A fixed share
for each address was rejected without a measurement, because one client must be able to use an idle node.

`GOMAXPROCS=8 go test ./internal/httpapi -run '^$' -bench Overload -benchtime 1x`, three runs. Reads cost 100 µs on an
event loop, so one core saturates near 6,600 reads/s. One address floods through the Go client in an open loop, and a
second sends 500 reads at 100 a second. An idle server of this test binary has 18 MiB.

| Offered | Goodput a second | Second client: misses, p99 | Peak MiB |
|---|---|---|---|
| 6,000 | 6,100 | 0, 1 to 18 ms | 18 to 20 |
| 7,000 | 6,490 to 6,650 | 0, 124 to 148 ms | 36 to 39 |
| 14,000 | 6,290 to 6,570 | 0, 135 to 169 ms | 38 to 40 |
| 28,000 | 5,950 to 6,670 | 0, 353 to 474 ms | 39 to 41 |
| 14,000 with TLS | 5,330 to 5,640 | 0, 336 to 472 ms | 55 to 60 |

Connections dominate memory: about 33 KB each, or 60 KB with TLS, including the garbage collector's slack. With 768
flooding connections TLS reached 61 to 69 MiB, so the server's limit went from 1,024 to 768, and the Go client's from
768 to 640. The Go client limits its own connections and retries, so this is not the worst flood.

### Large values

4,000 reads/s of a 1 MiB value that the backend copies for each read. The second client reads the same value.

| Version | Peak MiB | Goodput a second | Second client's misses of 500 |
|---|---|---|---|
| Charge the response budget in the handler's goroutine (one run) | 224 | 444 | 7 |
| Charge it in the callback on the event loop, and drop the value at once | 77 to 84 | 302 to 554 | 0, 23, 65 |
| Also read only the size while the client already waits for the budget | 78 to 84 | 656 to 797 | 0, 0, 46 |

The first version was bounded only on paper: hundreds of completed reads held their values while their goroutines
waited for the core. The last one is still a miss on both memory and fairness. I did not find the cause of the rest.
The likely one is that a limit on the number of reads does not limit the time that they queue for the event loop.

## Not done

[A later entry](listener-overload.md) covers these.

- TLS handshakes are limited only by the connection table, not shared fairly by CPU time.
- Clients that read large responses slowly, from a dozen addresses, can hold the response budget for 15 s at a time.
  Values up to 8 KiB are not affected.
- Memory under a flood of HTTP/2 streams has limits, but no measurement.
