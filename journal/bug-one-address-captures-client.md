# One address of its list captures a client

**Found by** reading the design, and shown with three nodes and a mock that names itself as the successor.

Partly fixed.

**Symptom.** With one such address among four, 5 Go, 4 JavaScript and 16 Python clients of 24 each read a false value within four reads. None does now.

**Cause.** One answer could replace the list, with a higher version or as a successor.

| Option | Verdict |
|---|---|
| Require two addresses | After a disaster, only one may lead to the successor. |
| A majority of a sample | Every refresh would cost 9 connections, and surviving nodes of a lost cluster would outvote its successor. |
| **Chosen:** the first list that two of up to 9 addresses report, and otherwise the claim | It also lets a refresh that reaches the hostile address remove it. |
| Sign lists and answers | Not built. Shipped lists have no key, and the key must survive the disaster. Only this would close the rest. |

**Cost.** A changed list needs two more requests, or up to nine in Python and after 300 ms. A move takes 2 s longer if the other addresses are silent. A client does not follow a successor at a single URL while two old nodes answer.

**Still open.** To a client, an outage of its other addresses looks the same as a disaster, so the claim wins then. The owner can also answer reads with the true cluster ID, which is public, and it receives the tokens of writes.

**Tests.** `TestOneAddressCannotReplaceTheList` and its JavaScript and Python equivalents. `TestOneAddressCannotCaptureAClientDuringAnOutage` is an expected failure.
