# Slow followers of one address ended the fast followers of another

**Found by** 100 followers from one address that read a key of 1 MiB at 8 KB/s, while it changed every second. A fast follower of that key, and one of another key, were ended as `overloaded`.

**Cause.** An event that is being sent counts once against a budget. Its first sender's client paid until the last sender had finished. The first is usually the fastest,
so that client paid for every old version that a slow one still held.

**Fix.** When the payer finishes, another sender's client takes over the cost. If it cannot, that connection is closed. Charging every client would count a popular event thousands of times.

**Test.** `TestFastFollowerDoesNotPayForSlowOnesOfAnotherClient`.
