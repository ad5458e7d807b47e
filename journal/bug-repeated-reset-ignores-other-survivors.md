# A repeated reset ignored the other survivors

Fixed. Suspected by an independent test of the reset, and shown in the simulator.

**Symptom.** The newest survivor failed before the reset group had copied its state. The repeated restore lost all writes since the backup, although a running node had them.

**Cause.** The descriptor named only the nodes with the newest state, so the second reset did not ask the others. States of earlier groups were deleted at once.

**Fix.** The descriptor names every node with a state, and each keeps it until the reset group is established. A repetition is refused as in progress only if a node that the members ask has the source.

**Cost.** A repeated reset also needs those nodes to answer or be removed.

**Tests.** `TestRepeatedResetKeepsTheStateOfAnotherSurvivor` and `TestRepeatedResetKeepsTheStateOfThePredecessor`.
The second keeps the lost group from being established, and checks a value. It comes from `TestResetCanBeRepeatedAfterItsSourceIsLost`, which assumed that no state remained. That test now writes first, so that none does.
