# The network could alter reads without TLS

**Found by** a review of the listeners (KB38).

**Cause.** Without `public_tls`, a node served plain HTTP on every interface. It refused tokens there, but only after they had crossed the network.

**Fix.** `serve` exits with 78 if either HTTP listener has neither TLS nor a loopback address, unless `allow_plaintext_tokens` is set. A wildcard is not loopback, and
`localhost` counts only if it resolves to it. The check precedes the opening of the data directory, so the previous release can still start after a refusal.

TLS by default would need certificates that clients trust, which a node cannot provide. A second setting was rejected too: whoever sets the present one already trusts the path to the node.
The check of each token's connection stays, because address translation can forward outside connections to loopback.

**Cost.** The configuration that `node init` writes by default does not start, and the command says so. A cluster that served plain reads, and took writes only over loopback, needs the setting.

**Tests.** `TestServeRefusesPlainHTTPOutsideLoopback`, `TestPlainHTTPNeedsLoopbackOrPermission`.
