# What offboarding must ask, record and do first

## Tokens and nodes without the person's name

`offboard` exited with 0 while a node that the person had added stayed in the groups, and while they kept a token that was created
without `--holder`. Reading the code showed two more ways to stay: replacing one's own token with `--new-holder`, which erased
the name, and pointing a node's public URL at one's own server.

| Option | Result |
|---|---|
| List the nodes whose `added_by` is the person | A second run with `--no-tokens`, or an earlier `token revoke`, forgets the name. |
| Store the names of departing people | The list has no bound, and a revocation by ID still escapes. |
| Require `--holder` | It breaks released scripts, and does nothing for existing tokens. |
| Each node names a sponsor token, and needs a decision once that token is gone | Chosen. It needs no name, and no state for an offboarding in progress. |

A token needs a decision if no other person named its holder. Its descendants carry its ID, so revoking it does not hide them.
No design can tell whether the person has a copy of the caller's own token, or of a colleague's, or controls a machine of the first
cluster file: the cluster sees none of those events. The command says how to replace the caller's token.

## The audit log

`audit` read the files of the listed nodes, so it missed every other node and every removed one. Collecting files over the peer
transport still misses removed and blocked nodes. Records in the catalog with unique keys leave a tombstone each, without bound.
A ring whose slots the proposer assigns conflicts with every other change. So the state machine assigns the slots of a ring of
4,096 entries, at most 4.2 MiB on each node. An administrator can flush it with 2,048 actions. `audit` then exits with 2, the nodes'
files still have the entries, and the decisions above do not depend on the log.

## Data first

Relocation started only after the key replacement, which waits 20 s at two steps for a node that is down, and then 40 s more.
Now it starts with the commit of the revocation. An old key could observe placements until it is replaced, if its thief could
also receive at a roster address, so a second cutoff follows the replacement. It repeats only what moved in between.

With 20 nodes on one machine, 2 of them down, and 6,000 keys, one run each:

| | Keys moved before the first node replaced its key |
|---|---|
| 3741562 | 0 |
| Now | 6,000 |

The command used to request one prefix at a time, so one blocked page stopped everything after it. The order is now in the settings,
and each leader applies it. Each rule alone, in the simulator:

| Rule | Measure | Without | With |
|---|---|---|---|
| Named prefixes first | Keys of 600 that move before a late key with the prefix | 550 | 0 |
| Most-read pages next | Keys of 600 that move before a late key with 50 reads | 505 | 14 |
| Failed pages last | Reachable keys of 91 that have not moved after 90 s, with one holder down and one copy of each object | 62 | 0 |

The first version counted failures by the page's seed. A relocation that leaves one blocked value still changes the seed, so they
are counted by the page's first key. A new leader starts without those counts, and without read counts.

## Bounds that no order removes

- An object or group that is blocked before it moves cannot move: its only sources do not answer.
- If most clocks were ahead, a placement time looks valid once it has passed. The cluster has no better clock to check it with.
- A node that misses a key replacement needs the new cluster file. It could otherwise trust only the keys that were stolen.
