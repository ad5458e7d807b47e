# The newest state of an archive could be half of a restore

**Found by** an independent test of the continuous backup, as a lead, and then shown on three nodes.

**Symptom.** A restore of 60,000 keys was killed after about 10,000, while the follower ran. `backup restore ARCHIVE` then stored a mix of both states, and exited with 0.

**Cause.** The feed has a restore's keys like any other change, and nothing marked its end.

**Fix.** The cursor's complete version does not advance while a shard is being restored. So a change of a later generation shows that the archive lacks the end, and the restore asks for a `--time` before that change.
So does a shard whose feed has passed the restore while another's has not reached it, which a second independent test suggested and a unit test showed.
The repetition of a restore from the same archive continues at its recorded point.

**Limits.** A `--time` within a restore gives the mix that the cluster had then. An archive whose cursor has expired has no complete versions, so it is not checked.

**Tests.** `TestNewestStateDuringRestoreIsRefused`, `TestNewestStateIsRefusedIfOnlyOneShardHasPassedRestore`.
