# Browsers behind one full link take it for an outage

Open. It is the price of [the fix for reads after an outage](client-stalls.md), and was seen only in the model.

**Symptom.** 3,500 browsers use 45% of one link, which loses 80% of its rate for 5 s. 15 s later, about 8,800 of 10,000 reads still miss, with 5.7 attempts each. Before that fix none missed.

**Cause.** The throttle needs some contact with a node. The Go client sees its connections open. `fetch` shows only responses, and the model's link lets almost none through.

**Attempts.** Throttling browsers after any timeouts makes 16% of their reads miss in the 5 s after an outage, at a round trip of 150 ms. Ending that throttle at the first prompt answer left 14%,
and probes every 700 ms 0.2%, but both collapsed this link too. I chose the outage, because a phone in a tunnel is the commoner case.
The model's link never retransmits. With retransmissions, the earlier policy stayed collapsed as well.

**Tests.** `TestBrowsersBehindOneFullLinkRecover` is an expected failure. So is JavaScript's "a link that passes no response throttles first attempts", in which 250 reads make 106 attempts. They made at most 10 before that fix.
