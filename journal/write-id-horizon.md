# The horizon of write IDs

**Problem.** Resets, generation switches, restores and successors each lose the results of write IDs, and each expired the IDs up to its own time. An ID may be 5 minutes ahead, so three rounds of tests found IDs that two histories had both decided.

**Rule.** A history ends at its **horizon**, the latest ID that it may have decided, and not when it stops. The next history decides no client's ID up to that horizon.

| End | Horizon | Until then |
|---|---|---|
| A backup or a retirement | The newest ID in the shards' results, saved or failed | The restore or the retirement waits. |
| A reset or a generation switch | The greatest lead in the catalog | The shard stays closed. |
| The same, with a [switch of the system shard](bug-waiver-keeps-fast-write-id.md) | 5 minutes after that switch, which its epoch dates | A switched shard serves reads, and expires those IDs. A reset shard stays closed. |

The first version used 5 minutes for every switch, and needed no catalog. It also refused the writes after an acknowledgement that had left the catalog intact, which failed 6 more simulations.
The final one asks the system shard once for each member and group. While that shard is down, a switched shard refuses the IDs of those 5 minutes as unavailable.

| Other option, not built | Verdict |
|---|---|
| Accept no ID that is over a few seconds ahead | It needs no horizon at all, but every writer with a fast clock would stop working. |
| Answer `failed` only once an ID's time has come | Each conflict of such a writer would be `unknown`, without any fault. A lost saved write could still be applied twice. |
| Record a lead on every node first | One stopped node would refuse a fast writer, and old disks still lose the record. |
| Pass the horizon in the token file | A move without tokens has no such file. |
| Assume 5 minutes at each move | It adds that time to every write outage, although the predecessor knows better. |
