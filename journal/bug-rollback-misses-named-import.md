# A named import had only the prefixes of its first part

Tokens of `a/` and `b/` each imported a file with one ID. `import finish` refused the token of `b/`, and a repeated restore of `b/` exited with 0 and kept the wrong value. It was found by an independent test of jobs: `rollback_misses_named_import`.

**Cause.** `ExtendJob` replaced the run's `Scope` with that of the first token that sent a job, so the tokens of other prefixes could not list the run.

**Fix.** `Scope` only grows. It has the prefixes of the token that started the run, and of each one that has sent its job. Beyond 256 bytes it covers all keys.

**Cost.** An import that a token without a prefix has started counts against the repetitions of every prefix, so more of those exit with 1 and need `--job`.

**Test.** `TestScopeOfARunCoversEveryTokenThatHasExtendedItsJob`, `TestNamedImportIsVisibleToTheTokenOfEveryPart`.

**Rejected by reasoning.** Keeping only the prefixes of the start would miss the parts if a token of `a/` has started the import.
