package integration

import "testing"

func TestRevocationAfterKeepCreatedReachesAPredecessorsChild(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	parent, unrelated := c.createToken(c.token, "alice"), c.createToken(c.token, "alice")
	child, replacementID := c.createToken(parent, "bob"), getTokenID(c.replaceToken(parent))
	c.runCommand("token revoke --keep-created", replacementID)
	c.requireValidity(true, child)
	for range 2 {
		c.runCommand("token revoke", replacementID)
	}
	c.requireValidity(false, child)
	c.requireValidity(true, unrelated)
}
