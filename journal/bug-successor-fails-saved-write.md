# A successor reported a write as failed that its predecessor had saved

Fixed from format 8 on. Found by independent tests of restores and of the clients: `returned_predecessor_serves_and_saves` and `resent_write_fails_in_successor`.

**Symptom.** After a disaster, the old cluster returned and saved a write. `resolve` in the successor said `failed`. So did all three clients, after nginx had resent their conditional write to the successor.
In a planned move, the successor also accepted writes while the frozen predecessor still answered reads with the older values.

**Cause.** The successor knew nothing about its predecessor's state, and took every ID for its own. The clients took a 421 as proof that no transmission of that attempt had reached the predecessor.

**Fix.** The succession record says whether the predecessor may still answer.

| Predecessor | Writes | An ID that the successor has not saved |
|---|---|---|
| Running, from `succeed` on | Refused | `expired` |
| Unreachable | Accepted | `expired` |
| Retired | Accepted | `failed`, if it is from after the successor learned that |

The `token import` of the documented procedures makes both transitions, so those procedures are unchanged. `succeed --predecessor` is for a move without tokens.
[Four gaps](bug-succession-disagrees-on-write-ids.md) remained, whose fix also changed how a client learns this after a conflict.

| Option | Verdict |
|---|---|
| Count every attempt as sent to the predecessor | Each process with an old token or list would get `unknown` for its first conflict, for ever. |
| A read before each client's first write | It adds a round trip to every command, also without any successor. |
| Report every conflict as `expired` until the retirement | Conditional writes would be useless after a disaster. |

**Cost.** Until the retirement, a write that times out in the successor ends as `unknown`.

**Limits.** An ID counts as the successor's if its clock was ahead by more than the time from the old cluster's freeze to the import.

**Tests.** `TestSuccessorRefusesWritesUntilTheRetirement`, `TestSuccessorFailsNoWriteThatAReturnedPredecessorMayHaveSaved`, and the successor tests of the Python and JavaScript clients.
