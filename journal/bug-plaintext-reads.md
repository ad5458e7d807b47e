# The network can alter reads without TLS (open)

**Found by** a review of the listeners (KB38).

**Cause.** Without `public_tls`, a node serves plain HTTP, and only warns.

**Fix.** None was attempted. TLS by default needs certificate provisioning, which is a new feature. [Clients](../docs/clients.md#dns-and-certificates) states the limit.

**Test.** `TestReadDetectsAValueThatAProxyAltered` is the expected failure.
