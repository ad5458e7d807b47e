# Slow downloads and uploads

## Problem

Link probes, link samples, and exclusive and speculative uploads had grown patch by patch, and left seven known issues.

## Downloads

The proposed rule was to abort a download that will take over 2 s, at most twice. I did not build it, because two existing tests have the same first download, which takes 3.7 s.
On the client's own link it must end within a timeout of 3.8 s, and from a slow node within one of 2 s. An abort costs at least 350 ms, so only the deadline separates them.

**Chosen:** project each download's end from two windows of 150 ms, unless its rate still grows as in slow start.

- One that will miss the deadline has nothing to lose, so it is hedged, up to three times.
- One that will only miss 2 s is hedged if a comparison fits before the deadline and before its own end, for one call at a time. Without the second condition, 16 reads on a slow link made 12 hedges, against a limit of 4.
- Of two downloads, the one that will end later is aborted.

That removes the probes and samples, passes every slow-link test, and fixes [two slow nodes](bug-second-slow-node-ends-hedging.md) and [the lost probe](bug-lost-link-probe-delays-read.md).
**Cost:** a slow link carries a short duplicate of a late response under 32 KiB, which a probe had avoided.

## Uploads

Probes stay, because only they tell a flooded first node from a flooded second one. 2 s after the last attempt, the upload that will end first is kept, or the newest if no probe reports progress.
That replaces the exclusive and speculative states, and fixes [long uploads through a load balancer](bug-exclusive-upload-keeps-slow-node.md).

Writes of 60 KB through a load balancer at 128 kbit/s then failed 2 of 3 times, also when a repeat waited for the duration of the last upload. Waiting 1 s more saves the fourth upload, and all three pass.

Through default nginx at 1 Mbit/s, keeping the newest was a regression: 300, 500 and 700 KB took 7.4, 9.8 and 12.1 s, against 4.8, 6.8 and 8.9 s in the previous release, so the command line's timeout failed 500 KB.
Resetting the aborted connection gained about 0.5 s, and was dropped. Aborting nothing without reported progress gave 4.8, 6.7 and 9.9 s, but fails 1 MiB on a link that is shared equally. So it applies up to 768 KiB.

## Result

Four of those seven known issues are closed. [Two lost uploads](bug-probes-keep-lost-uploads.md), [a browser's six connections](bug-hedges-wait-for-connections.md) and [concurrent reads](bug-own-hedges-fill-slow-link.md) remain.
The policy as a whole has not shrunk, because zones, the race and the stall detector are new. `testdata/traces.txt` keeps the two languages equal.
