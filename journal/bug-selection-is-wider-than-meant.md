# A restore selected more than the operator meant

Fixed. Found by independent tests of the runbook and of the archive.

**Symptoms and causes.** `restore --prefix example.org` reverted `example.org.uk/`, because only `token create` appends a `/`. `--time 0001-01-01T00:00:00Z` restored the newest state, because the zero time stood for an absent flag.

**Fix.** A restore and an undo share the parsing of both flags (`data/selection.go`). They refuse the zero time, and any prefix that `token create` would change, unless `--literal-prefix` is set.
Appending the `/` was rejected: `undo --prefix example.org/key` would then select nothing, and exit with 0.

**Cost.** A program with such a prefix needs the flag.

**Test.** `TestAmbiguousSelectionIsRefused`.
