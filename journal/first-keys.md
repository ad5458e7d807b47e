# A node replaces its key before it joins

The problem: `offboard` replaces the keys of the nodes in the roster, but the cluster cannot tell the age of a key that enters later.
Four bugs came from that: a [removed node](bug-removed-key-accepted.md), a [key between two replacements](bug-intermediate-key-accepted.md),
a [spare machine](bug-offboard-misses-added-node.md) and a [replacement at the same address](bug-offboard-misses-replaced-node.md).
Their fixes recorded ever more keys, and compared rosters. No record can cover a spare, whose key the cluster has never seen.

Now every new roster entry starts with a pending key replacement. The records of released and retired keys are gone, and `offboard` only asks whether a node
still has a replacement pending. The cluster keeps each node's initial key, to recognize a repeated `node add` or `node replace`.

## Options

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Join first, and then replace the key | The node would hold groups and data under the old key, and `node add --wait` would end before the replacement. |
| Use the steps of `node rekey`, with their barrier | A node that is added and not started would delay every other join and every `node rekey` by two timeouts of 20 s. |
| Publish, switch and join, outside the barrier | Chosen. Of two nodes, the one that switches later has read a catalog with the other's new key, and signs with its retired key for the other. |
| Switch and join in one commit | Saves a commit, but a node without peer TCP would keep its old key. |

## What the change would have broken

Reading the callers found three things that had relied on a node keeping its first key.

- The file that `node add` wrote no longer has the node's key, and a deployment tool may copy it again. A node now also finds itself by a retired key.
- A cluster file that is a mount point cannot be replaced, which stopped `node rekey`, and would have stopped joins. With the retired keys, a failed update is only a warning.
- A repeated `node replace` took the new node for one more to replace, and checked the cluster again. The roster now shows `initial_key`.

An independent test found a fourth: [a data directory from before the first start](bug-unopened-directory-refused.md) is tied to the first key.

## Cost

A join takes three commits instead of one. These runs started 48 nodes at once beside 16, as processes on 32 cores that other work overloaded. The versions ran alternately.

| Version | Until all had joined, s | CPU of all nodes since their start, s |
|---|---|---|
| c3d337a | 4.4, 4.6, 4.5 | 10, 12, 11 |
| With the key replacement | 9.6, 10.8, 10.6 | 18, 17, 18 |

Larger additions were not measured.

## What remains

From `node add` until the node has run for a few seconds, the cluster accepts the old key from the node's address. Whoever has that key and receives there can
join in its stead, as for [a node that is down](bug-stopped-node-keeps-key.md). After an offboarding, [such a key is now refused](bug-added-node-has-old-key.md). A replacement at the same address is active at once, so it can be drawn into groups in that time.

**Tests.** `TestAddedNodeReplacesItsKeyDespiteCrashes` and `TestReplacingNodeReplacesItsKeyDespiteCrashes` kill a real node at five points, and restart it with an empty disk and its first cluster file.
`TestKeyReplacementBeforeAJoinSurvivesCrashes` adds lost and late commits.
