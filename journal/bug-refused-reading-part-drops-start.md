# A part that a restore refused while reading dropped its import's start

**Found by** the simulator's race of divided imports, and confirmed with real nodes.

**Symptom.** A restore ran between the start of part 1/2 and its first 4 KiB of input, so that part was refused. Part 2/2 then began a new import, and overwrote later writes.

**Cause.** Without a checkpoint, the refused part aborted its run. A run without an input digest leaves no record.

**Fix.** It abandons the run, as after a signal, so the other parts take its start and are refused.

**Cost.** The repetition of that part is refused once more, because only then do the shards learn its input.

**Tests.** `TestPartThatARestoreRefusesBeforeItsFirstBytesKeepsTheStart` and `TestLaterWritesWinOverDividedImports`.
