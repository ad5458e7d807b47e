# A salvage omitted the survivors that its node's roster lacked

Fixed. Found by an independent test of the recovery: `check2-reset-salvage-ignores-added-survivors`.

**Symptom.** Node 0 was down while two nodes joined, and its other peers were then lost. A salvage through it exited with 0, and lacked 40 writes that the added nodes had.

**Cause.** The scan asks the roster of one node. That node had no peer from which to learn a later roster.

**Rejected.** The node refuses the added ones as unknown peers. Their connection attempts prove nothing: anyone can send one, and none may arrive in time.
Comparing the rosters of all `--admin-url` nodes does not help with one URL.

**Fix.** `--survivors` is required. With the lost nodes it must match the roster exactly. The errors name the remedy, a restart with a later cluster file.

**Cost.** The operator must list the survivors. One that neither the operator nor the roster names is still omitted.

**Test.** `TestSalvageRefusesARosterThatLacksSurvivors`.
