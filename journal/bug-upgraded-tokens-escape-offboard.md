# `offboard` trusted every token of format version 1

**Found by** the independent test of the tools (`tools-upgraded-tokens-escape-offboard`). A token that its holder had renamed before the upgrade read the layout after `offboard` exited with 0.

**Cause.** Format version 1 recorded no origin, and an empty origin meant that another person had named the holder.

**Fix.** In a cluster from that version, a token without recorded ancestors needs a decision. `--keep-token format-1` keeps them all.

**Test.** `TestTokensOfFormat1NeedADecision`.
