# A deadline while closing left an import unsettled

**Found by** an independent test of the write fixes: 111 of 420 library imports with short deadlines returned `ErrImportUnsettled`.

**Cause.** `Client.Import` gave itself cleanup time only if its context had ended before it began to close the run.

**Fix.** Closing continues for 5 s after the context ends, whenever that is. That is the documented cost.

**Test.** `TestImportEndsItsRunIfItsContextEndsWhileClosing`.
