# An undo across a move wrote a forged value, and exited with 0

Fixed. It was found by an independent test of the operator's commands: `undo_across_move_succeeds`.

**Symptom.** A successor's follower ran from before the move, and a thief wrote before and after it. The undo took the forged value of the move's restore for the genuine one, and listed no gap.

**Cause.** Only the archive's own gaps counted. With a follower that starts after the move, its start is that gap.

**Fix.** In a successor, if the undo's base has an earlier generation than the cluster, the time before the first change of the current generation is a gap. The exit code is then 2.
A restore is no move if the base has predecessors and an ordinary write follows it, because a successor refuses those until the end of its move.

**Wrong guess.** The first version exempted every base with predecessors. The independent test `undo_across_repeated_move` then restored again after `succeed`, as the manual says after a refused `retire`.

| Other option, compared by reasoning | Verdict |
|---|---|
| The follower records a gap when it sees the succession | It misses a follower that is stopped or of the previous release. |
| The time that the generation encodes | It is up to a minute late, or more, so an undo after the move would fail too. |

**Cost.** Such an undo reads the changes from its base to that restore. A later restore of all shards counts as the move, if the base has no predecessors, or no write lies between the two.

**Limit.** The archive still offers the empty cluster before the move as a restorable point, which it was.

**Tests.** `TestUndoAcrossAMoveListsAGap` and `TestUndoAcrossARestoreAfterTheSuccessionListsAGap`.
