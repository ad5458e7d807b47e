# A node that is down keeps its old key (open)

**Found by** a review of offboarding (KB43).

**Cause.** Only the node can generate its key, and it has no secret that the insider lacks.

**Fix.** None is possible that lets the node return by itself. The insider may have its whole state, so they can compute every answer that it can. Only its address distinguishes it, and the handshake already requires that. Any rule that readmits the node thus admits an insider who receives there.
The other choice is to refuse the node until an operator gives it a new key, which `node remove` and `node replace` do. Doing that automatically would let the attacker evict every node that they block during an offboarding.
So `offboard` exits with 2 and names the node, which replaces its key when it returns.

**Test.** Expected failure: `TestKeyOfAStoppedNodeIsReplaced`.
