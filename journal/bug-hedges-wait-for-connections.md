# Hedges waited for the connections that their first attempts held

Fixed, except for larger bursts in a browser. An independent test of the clients found it: `test3-clients-browser-proxy-reads-miss-deadline`.

**Symptom.** Through nginx with HTTP/1.1 and 1 of 10 nodes blocked, half of a browser's 100 simultaneous reads timed out.

**Cause.** First attempts at that node held all six connections, and their hedges waited for one. The Go client had the same deadlock with its 256.

**Fix.** After 200 ms without a response from a URL whose connections are all in use, both clients abort each overtaken first attempt that has a hedge, and the attempts of answered calls.
The Go client knows which attempts have a connection, and aborts a first attempt only if no hedge has one, which excludes a lasting overload.
Aborting a first attempt at every hedge was rejected, because it would delay each slow read.

**Cost.** A new connection for each aborted attempt.

**Still open.** In a browser, about every 60 attempts add a pause of 50 ms. Of 200 simultaneous reads on a busy machine, about 5% took 2 to 2.4 s, and none failed.

**Tests.** `TestReplacedAttemptsLeaveConnectionsForTheirHedges`, and `sdk/js/test/shared-link.test.ts`, whose case of 2,000 reads is expected to fail.
