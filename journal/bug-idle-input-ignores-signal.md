# An import ignored SIGTERM while its input was idle

**Found by** an independent test of the write fixes, with `import -`. `backup verify` and `backup restore` read in the same way.

**Cause.** The signal ends a context, which was checked only between reads.

**Fix.** The command abandons a blocked open or read when the context ends. It costs one more copy of the input in a buffer of 1 MiB.

**Tests.** `TestReadOfIdleInputEndsWithItsContext` forces the schedule. `TestImportStopsOnASignalWhileItsInputIsIdle` sends the signal.
