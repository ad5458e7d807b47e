# A token for `example.org` wrote `example.org.uk`

**Found by** a review of the tokens (KB37).

**Cause.** A prefix is compared by bytes.

**Fix.** A new prefix that ends with a letter or digit gets a final `/`, unless `--literal-prefix` is set. Stored tokens keep their meaning.

**Test.** `TestPrefixOfNewTokenDoesNotCoverALongerName`.
