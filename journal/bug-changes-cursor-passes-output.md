# The cursor of `shiftkv changes` passed lines that no consumer got (partly open)

**Found by** a test of other projects' public bug reports (`appended_feed_loses_change_after_torn_line`), and a review of the manual's caveats.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `changes >> FILE` ran out of space, one change had no valid line. | The next run continued the partial line. | A run first ends such a line. Truncating it could confuse a program that follows the file. | `TestAppendedChangesStartOnNewLine` |
| A pipe's reader failed at its start, and the next run omitted up to 64 KiB of changes. | The cursor moved once the kernel had the lines. | It moves once the pipe is empty, and the run fails if the reader leaves lines. | `TestCursorWaitsUntilPipeReaderHasReadLines` |
| A parent with a socket pair, as Node.js uses, closed it unread, and the cursor had moved. | Only a pipe was checked. | On Linux the cursor waits until the socket's queue is empty, and `ECONNRESET` tells discarded bytes from read ones. | `TestCursorWaitsUntilSocketReaderHasReadLines` |

**Cost.** A batch does not overlap with the previous one's last 64 KiB. A parent that waits for the exit before it reads now blocks for a small output too.

**Open.** A reader that crashes after it has read the lines still loses them. A pipe carries nothing back, so this reader looks like one that stored the lines and exited,
and the command may have exited before the crash. Returning to the run's first cursor when the pipe breaks misses that case, and after a long run that cursor has expired.
So the command sees the same reads and the same close in both cases. It must either omit the lines after a crash, or repeat every line in every run. Refusing pipes would break every program that reads the output.

Only the pipeline's shell learns the reader's exit code. The manual therefore has it run the command on a copy of the cursor, and keep that copy only after a success. With a reader that was killed after it had read 50 lines,
the next run printed all 50, and the one after it none. A file and the Go client have no such gap either. `TestCursorWaitsUntilPipeReaderHasStoredLines` is the expected failure.
