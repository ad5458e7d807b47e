# Splitting `tstore.group` and `core.Node`

## Problem

`tstore` had small files, but `group` had 174 methods in 35 of them. Its state was grouped in structs such as
`electionState`, and any method could write any of them. The zone probe set the election's `holdUntil`, recovery reset its
term count, and the proposal queue moved the leader's heartbeat. To know the values of one field, one had to read the package.
etcd's `raft` has 43 methods. `core`, which should only assemble a node, also held the reset protocol.

## Options

| Option | Verdict |
|---|---|
| Move the methods to types with a pointer to the group | Rejected. `barrier` and `precopy` already had that form, and wrote the group's fields through it. Only the count would change. |
| One package for each part | Chosen for `statetransfer` and `restore`, which need only committed states and a few calls. The other parts share the log, the Raft status and the state machine, so nearly every name would be exported. |
| One interface for each dependency | Used for three while the split was incomplete: the installer, the divergence detector and the proposal queue. Each had one implementation, and hid which code runs, so they were removed once those types existed. |
| Parts in layers, in one package | Chosen. A part points to lower parts, and reports upward through a listener or a callback. `group` passes events on. |

Go has no privacy within a package, so `TestOnlyAPartOfAGroupWritesItsFields` type-checks the source, and fails on an assignment to a
part's field outside its methods. It does not see a write through a local pointer to a field, or `delete` and `copy`. Its first version
missed the fields of an embedded struct, which one of its four planted writes showed.

## Result

| | Before | After |
|---|---|---|
| Methods of `group`, and their files | 174 in 35 | 34 in 4 |
| Largest parts | | `raftLog` 26, `election` 23, `recovery` 21, `leader` 20, `raftNode` 18, `rotation` 18 |
| Methods of `Store` | 72 | 41 |
| Methods of `core.Node` | 62 | 32 |
| Files of `tstore` | 49 | 36 |
| Lines of `tstore` with three or more of `&&` and `\|\|` | 33 | 0 |
| Comment lines of `tstore` | 11.0% | 12.6% |

All rows but the first two also include the extraction of `groupclient`, `clustertime` and the import protocol.
The split added code: each part declares its dependencies, and `newGroup` connects them. Comments are still far below etcd's 29%.

## Showing that behaviour is unchanged

The simulator's trace hash covers the time of every event and the content of every message, so it also shows a reordered timer or random draw.

| Check | Compared before and after | Differences |
|---|---|---|
| 48 to 80 seeds of all four families, 5 to 8 million events | Each step. The steps from `statetransfer` to the ownership test were compared together. | 0 |
| Over 330 scripted tests, with the hash sampled every 200 events (164,000 samples) | Three ranges of commits, from recovery to the ownership test | 0 |
| 53 scripted tests, selected by name for resets and restores (27,000 samples) | The extraction of `restore` | 0 |

The scripted tests run 97% of the statements of `tstore` and `statetransfer`, and 90% of `restore`. The rest was checked only by reading.

Equal traces required keeping one inconsistency: after a silence of exactly `missingTimeout`, a member is not yet missing, but the leader
no longer polls it or keeps entries for it. Catch-up and polling therefore use `getSilence`, and not `isMissing`.

The first statement of recovery's invariants was wrong. It said that an earlier incarnation takes part in no further commit.
`TestRaiseReplyCoversPendingSync` has such a commit, which is safe because the floor covers it.
