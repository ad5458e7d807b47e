# Offboarding

[offboarding-decisions.md](offboarding-decisions.md) later changed the order of the steps, and replicated the audit log.

The problem: a departing operator may have every token, every node key and every disk. The cutoff of the threat model
exists only once none of those works, and the cluster must serve meanwhile.

All figures are single runs on 8 cores of an AMD EPYC virtual machine, at the lowest priority and shared with other work. The
load was 4 readers and 4 writers on 2,000 keys of 1 KB, through the Go client, with a 2 s limit on each read. The rejected
options were reasoned about, not built.

## Which tokens a person knows

| Option | Verdict |
|---|---|
| Store the issuer's name, and follow names transitively at revocation | Has a hole: create token A, use it to create B, revoke A, and B has no link left. |
| Store the whole chain of holders in each token | Chosen. Revocation is one pass, and needs no intermediate token to exist. |

The operator who offboards may hold a token that the departing person issued, and every token descends from the first one. So
a revocation can replace the caller's token in the same commit. An administrator can use that to shed their own name before
leaving. No rule prevents it, so `offboard` lists the remaining administrators, and the audit log has the replacement.

Running variants of the token file showed that two spellings of a name (NFC and NFD, or a no-break space) were two people,
which would have spared a token. Names now compare in NFKC and without case.

The client generates secrets and sends hashes. A retry after a lost response is then idempotent, and no node sees the secret
before its first use.

## Replacing node keys

| Option | Verdict |
|---|---|
| The CLI calls each node's administration listener | Those bind to loopback, and a node that is down is forgotten. |
| A time in the settings: replace keys older than it | Depends on clocks, and does not show who is done. |
| Pending steps in each roster entry, two steps: publish, then switch | A node that restarts while the others switch has only their old keys, and can authenticate nobody. |
| Three steps with a barrier: publish, save everyone's keys, switch | Chosen. |

The barrier opens after 20 s without progress, so that one dead node cannot keep all old keys valid. The price is that such a
node needs an exported cluster file. Letting it fetch a roster that the old keys sign would automate that, but those are the
keys that the person has.

Each attempt to publish generates a new key, because a `node.key.next` from an earlier attempt may be in the person's copy.

Every step is a conditional update of the whole catalog, or it could undo a concurrent drain or removal. Nodes spread their
attempts over 30 ms times the number that are due. That takes three commits a node, one at a time. At 4,096 nodes it should
take several minutes or more; it has not been measured.

| Run | Time | Reads, missed | Slowest read |
|---|---|---|---|
| 24 nodes, all up | 23 s for the keys, 46 s for `offboard` | 13,640, 0 (with growing and shrinking) | 331 ms |
| 20 nodes, three killed for 4 s each, one of them wiped | 15 s for the keys | 9,229, 0 (with a rolling restart) | 149 ms |
| 8 nodes, one down throughout, 40,000 tokens created and revoked | 46 s for 7 keys, 98 s for `offboard`, exit code 2 | 38,594, 0 | 782 ms |

In the last run the stale node stayed unready with its old cluster file. With an exported one it replaced its key 4 s after
its start.

## The audit log

Data shards are publicly readable, and the catalog is copied to every node and never shrinks, so neither can hold a log. It is
a synced file on the node that served the action, which the CLI merges. It is therefore neither complete from one node nor
proof against an operator with root. Shipping the node's log covers both.
