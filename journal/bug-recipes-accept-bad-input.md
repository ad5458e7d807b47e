# The key removal kept a stolen key, and the shell recipe signed changed text

**Found by** an independent test of the recipes: `key_removal_keeps_stolen_key`, and its table of unusual manifest files.

**Cause.** The removal derived the public key from the private one, which the rotation says to destroy. The pipeline hid OpenSSL's failure, so it removed nothing and exited with 0.
In `newsroom.sh`, glibc's conversion from UTF-8 to UTF-8 passes code points above U+10FFFF, which jq then replaces.

**Fix.** The page keeps a `.pub` file for each key, and the removal fails unless it has a key of 43 characters. The shell program validates by a conversion to UTF-16.

**Cost.** One more file for each key. `repeated_key_removal_empties_record` must create it, so it has a patch in `adapted-scripts/`.

**Tests.** `KeyRemovalTest` and `test_invalid_input_writes_nothing`.
