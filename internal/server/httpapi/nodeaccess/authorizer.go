package nodeaccess

import (
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// authorizationAdmission counts the lookups of unknown tokens, by client address. Each lookup brings the whole
// catalog up to date, so a flood of them makes a new, valid token known too.
var authorizationAdmission = admission.Config{Capacity: 192, Reserve: 64, ReserveThreshold: 2}

// writerCacheDuration is how long AuthorizeWrite reuses a token.
const writerCacheDuration = 20 * time.Millisecond

type cachedWriter struct {
	token     wire.Token
	expiresAt time.Time
}

// Authorizer checks the tokens of one listener.
type Authorizer struct {
	node    *Node
	limiter *admission.Limiter[listener.ClientAddress]
	// writers is indexed by the first byte of a token's hash.
	writers *[256]atomic.Pointer[cachedWriter]
}

// NewAuthorizer returns an Authorizer with its own limit on lookups of unknown tokens.
func NewAuthorizer(node *Node) Authorizer {
	return Authorizer{node: node, limiter: admission.NewLimiter[listener.ClientAddress](authorizationAdmission), writers: new([256]atomic.Pointer[cachedWriter])}
}

// AuthorizeRequest returns the request's token, if it has one of roles in this node's catalog, which may be stale.
func (authorizer Authorizer) AuthorizeRequest(request *listener.Request, roles wire.Roles) (wire.Token, *publicapi.Problem) {
	token, err := authorizer.FindRequestToken(request, roles)
	if err != nil {
		return wire.Token{}, ToProblem(err)
	}
	return token, nil
}

// AuthorizeWrite is AuthorizeRequest for a request that the caller passes to api.Operations.Write, which checks the token
// again. So a recent result may replace the call into the event loop.
func (authorizer Authorizer) AuthorizeWrite(request *listener.Request) (wire.Token, *publicapi.Problem) {
	hash, err := authorizer.parseTokenHash(request)
	if err != nil {
		return wire.Token{}, ToProblem(err)
	}
	slot, now := &authorizer.writers[hash[0]], time.Now()
	if cached := slot.Load(); cached != nil && cached.token.Hash == hash && now.Before(cached.expiresAt) {
		return cached.token, nil
	}
	token, problem := authorizer.AuthorizeRequest(request, wire.RoleWrite)
	if problem == nil {
		slot.Store(&cachedWriter{token, now.Add(writerCacheDuration)})
	}
	return token, problem
}

func (authorizer Authorizer) parseTokenHash(request *listener.Request) (wire.Digest, error) {
	header, isPresent := request.Headers.GetHeader("Authorization")
	if isPresent && !request.Connection.IsConfidential && !authorizer.node.allowPlaintextTokens {
		return wire.Digest{}, publicapi.ErrPlaintextToken.WithDetail("use https, and revoke this token if the network is not trusted")
	}
	hash, err := auth.ParseBearer(header)
	if err != nil {
		return hash, publicapi.ErrUnauthenticated.WithDetail("%v", err)
	}
	if request.IsRefused {
		return hash, publicapi.ErrOverloaded
	}
	return hash, nil
}

// FindRequestToken is AuthorizeRequest without the conversion of the backend's error to a problem.
func (authorizer Authorizer) FindRequestToken(request *listener.Request, roles wire.Roles) (wire.Token, error) {
	hash, err := authorizer.parseTokenHash(request)
	if err != nil {
		return wire.Token{}, err
	}
	client := request.Connection.Client
	return CallWithTimeout(authorizer.node, func(operations api.Operations, done func(wire.Token, error)) {
		switch {
		case operations.IsTokenKnown(hash):
			operations.Authorize(hash, roles, done)
		case authorizer.limiter.TryAcquire(client, 1):
			operations.Authorize(hash, roles, func(token wire.Token, err error) {
				authorizer.limiter.Release(client, 1)
				done(token, err)
			})
		default:
			done(wire.Token{}, api.ErrOverloaded)
		}
	})
}
