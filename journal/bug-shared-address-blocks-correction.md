# A node at a stopped node's address could not be corrected

**Found by** the independent test of the access tools. After permuted addresses with one node down, two roster entries had one address.

**Cause.** Only a node changes its own address, so the stopped one keeps its old entry. That is harmless to peers, which authenticate the ID and the key. But `node add` took the first entry with the address, and refused to correct the other.

**Fix.** It selects the entry by address and key. Refusing the duplicate instead would keep a permutation from ever being stored.

**Test.** `TestNodeAtTheAddressOfAStoppedNodeCanBeCorrected`.
