# What a read waits for

## The problem

The first barrier took the first majority of replies. If any of them listed the key, the read waited for the newest entry
to commit, which needs the leader. In an insider run on one shared disk, syncs stalled for about 3 s, and 16 reads of
recently written keys missed their 2 s. Each such write was synced on a few members and on no majority. It could not
have been acknowledged, and still blocked readers.

## Changes

1. **Any majority will do.** The safety argument needs some majority whose replies the state covers, not the first one.
   A barrier that has blocked readers now asks the other members too. A write on a minority then blocks nobody.
2. **A barrier infers commits.** Replies carry the last entry that the member synced in that entry's own term. A majority
   of those is Raft's commit rule, so the asker applies the entry without the leader. The condition on the term excludes
   figure 8 of the Raft paper, and `internal/tstore` has a script for that. The first version compared with the member's
   current term, which stopped working as soon as an election began, exactly when it was needed.
3. **A member whose own sync is pending neither campaigns nor drops its leader.** A slow disk is no evidence against
   the leader, and an election needs more syncs.

A read now waits for an election only if the write is on about half of the members that answer.

## Result

The next run on that disk had write latencies of up to 2.8 s at the 99th percentile, and no read missed. Its worst 5 s
had a p99.9 of 1.3 s, so a disk that stalls for every member at once still shows. These were single runs under different
interference. `journal/read-barrier-alternatives.md` compares the barrier with ReadIndex and with leases.
