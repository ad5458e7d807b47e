# `status --check` exited with 0 while every copy of a value was lost

**Found by** the independent test of the operator's tools: `access/healthy_status_with_all_copies_lost`.

**Symptom.** The 16 holders of a value, of 36 nodes, were destroyed. The groups had rotated to the other nodes, and the check passed.

**Cause.** Copies on an unreachable node count until it is absent, after 10 epochs. After that, a page without a reachable copy could never be counted again, and
uncounted pages did not affect the exit code.

**Fix.** The check subtracts the unreachable nodes from the least copy count, and exits with 1 if no majority of the copies remains. It subtracts absent and draining
nodes too while any page is uncounted. It makes no exception for 12% of a large cluster, because the attacker chooses exactly the holders.

**Cost.** The result is a lower bound. From 16 nodes on, 8 unreachable nodes give exit code 1 until they are absent and the pages are counted, even if they share no object.

**Test.** `TestCheckWarnsIfUnreachableNodesMayHoldHalfOfTheCopies` in `internal/cli/data`.
