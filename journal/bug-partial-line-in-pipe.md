# `shiftkv changes` lost a change after a partial line in a pipe

Fixed. Found by an independent test of the change feed.

**Symptom and cause.** A killed run and the next one wrote to the same pipe. The second continued the partial line, the reader skipped it as invalid, and the cursor passed it.
The command ended a partial line only in a regular file, whose last byte it can read.

**Fix.** The cursor's lock file has a size of 1 during each write. A run that finds it so starts with a line break, unless its output is a regular file.
A line break at the start of every run would be simpler, but would give every reader an empty line.

**Cost.** Three system calls for each batch. After an interrupted write, the reader of a new pipe gets one empty line. The size is not synced, because a pipe does not survive a power loss.

**Test.** `TestOnlyInterruptedWriteToStreamIsFollowedByLineBreak`.
