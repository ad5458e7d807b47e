package nodeaccess

import (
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

// Authorizer checks the tokens of one listener.
type Authorizer struct {
	node    *Node
	limiter *admission.Limiter[listener.ClientAddress]
}

// NewAuthorizer returns an Authorizer with its own limit on lookups of unknown tokens.
func NewAuthorizer(node *Node) Authorizer {
	return Authorizer{node: node, limiter: admission.NewLimiter[listener.ClientAddress](authorizationAdmission)}
}

// AuthorizeRequest returns the request's token, if it has one of roles in this node's catalog, which may be stale.
func (authorizer Authorizer) AuthorizeRequest(request *listener.Request, roles wire.Roles) (wire.Token, *publicapi.Problem) {
	token, err := authorizer.FindRequestToken(request, roles)
	if err != nil {
		return wire.Token{}, ToProblem(err)
	}
	return token, nil
}

// FindRequestToken is AuthorizeRequest without the conversion of the backend's error to a problem.
func (authorizer Authorizer) FindRequestToken(request *listener.Request, roles wire.Roles) (wire.Token, error) {
	header, isPresent := request.Headers.GetHeader("Authorization")
	if isPresent && !request.Connection.IsConfidential && !authorizer.node.allowPlaintextTokens {
		return wire.Token{}, publicapi.ErrPlaintextToken.WithDetail("use https, and revoke this token if the network is not trusted")
	}
	hash, err := auth.ParseBearer(header)
	if err != nil {
		return wire.Token{}, publicapi.ErrUnauthenticated.WithDetail("%v", err)
	}
	if request.IsRefused {
		return wire.Token{}, publicapi.ErrOverloaded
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
