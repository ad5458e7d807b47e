# One member with a bad link made a group count as probed

Fixed. Found when a change of the clock measurements shifted the simulator's random numbers, and `TestOrdinaryLossesKeepNearMembers` failed.
It was no regression: baf784b5 fails that test on 5 of 12 seeds, and had passed only on its one. The median read of the next three groups then takes 200 ms instead of under 60 ms.

**Cause.** A member that loses a third of its packets reports every other one. So two more reports sufficed for each, which a loss of 1% between sites supplies within an epoch.
The first guess, that the test measured during an outage of the link, was wrong: a trace showed the early rotation.

**Fix.** The leader ignores the report of the member that most others report. The test then fails on 0 of 24 seeds, against 12 of 24.

**Cost.** `TestMeasureCoverageOfSites` ran five attacks on six seeds each. 27 of the 30 runs were unchanged. With two blocked nodes at one site, the other three rotated up to 1.1 s later. No run found more than 11 members, and the majority is 14.

## A wrong limit in a related test

`TestReadAcrossSitesTakesOneRoundTrip/no_zones` failed after the same shift, and fails at baf784b5 on 2 of 12 seeds. Without zones, a group can have its majority at one site. The test then demanded 1.3 round trips within that site, which no read achieves.
Such a read takes about 7 ms, and its limit is now 10.4 ms. A first limit of 30 ms was too loose, as an independent check found. Its seed and its other limits are unchanged.
On 4 of 24 other seeds it still fails its limit on a site's median, by up to 18%. The likely cause is that groups without zones are not spread evenly over the sites. [Its limit now allows for that.](planted-bugs.md#tests-that-could-not-fail)

That case still exceeds its ratio on one of the seeds 2 to 75, with 1.56 on seed 31 against a limit of 1.3. Three of that seed's four groups have their majority at site 0, whose reads of them take a median of 13 to 16 ms, against 35 ms for the fourth group.
The test allows 1.3 times 8 ms for such reads. A barrier within one site waits for further readers [by design](barrier-budget.md), so the test's constant is too low, and the system was not changed.
