# Behind a load balancer, probes kept two lost uploads until the timeout

Fixed for values of up to about 300 KB. An independent test of the clients found it: `test3-clients-proxy-probes-keep-blocked-uploads`.

**Symptom and cause.** Through nginx with 1 of 10 nodes blocked, a write of 64 KiB or more failed if its first two attempts reached that node. Other nodes answered its probes, so the client assumed a slow link, and started no further upload.

**Fix.** In both clients, if no probe reports received bytes, another upload starts after 1 s and 30 µs for each byte of the earlier repeats.

**Failed attempts.** Each of these failed a write of 1 MiB over 1 Mbit/s through nginx without any fault, which takes 12 of its 13 s: a third upload during the hedge's 5 s, and one after 11 s.

**Cost.** More duplicate bytes on a slow link to a load balancer.

**Still open.** For a larger value, the third upload is due only after the default timeout. The write fails with a true outcome.

**Tests.** `TestWriteThroughOneURLSurvivesLostUploads`, and `sdk/js/test/shared-link.test.ts`. `TestLargestWriteThroughOneURLSurvivesTwoLostUploads` is expected to fail.
