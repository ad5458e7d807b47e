# Flushes starved a relocation that took over 30 s

Fixed. A lead of an independent test of the core, confirmed in the simulator.

**Symptom.** A page with 120 values of 32 KiB had not moved after 200 attempts on a slow link, with a flush every 33 s.

**Cause.** A leader keeps flushes off a page for 32 s, but its worker copied every value before it committed any. A flush then rejected that swap.

**Fix.** A relocation starts no copy after 12 s, and commits what it has. Each attempt starts at a random value. Starting at the oldest would let blocked values stop every attempt.

**Cost.** The periodic relocation of such a page copies some values repeatedly: 36 attempts in the test, where a relocation with a cutoff needed 8.

**Test.** `TestFlushesDoNotStarveASlowRelocation`.
