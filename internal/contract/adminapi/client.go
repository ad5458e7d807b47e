package adminapi

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"syscall"

	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Client sends requests to one administration URL. A node's refusal is a *publicapi.Problem.
type Client struct {
	adminURL, token      string
	network              failover.Network
	allowPlaintextTokens bool
	detectsLosses        bool

	// urlError is set if adminURL is invalid, or unsafe for the token. dialer and transport are then nil.
	urlError  error
	baseURL   string
	dialer    *failover.Dialer
	transport *http.Transport
}

// Option configures a Client.
type Option func(*Client)

// WithTLSConfig sets the TLS configuration for an https URL.
func WithTLSConfig(config *tls.Config) Option {
	return func(client *Client) { client.network.TLSConfig = config }
}

// WithResolver shares resolver with other clients.
func WithResolver(resolver *failover.Resolver) Option {
	return func(client *Client) { client.network.Resolver = resolver }
}

// WithLossDetection makes the client probe its URL while a response is late, and repeat or end a request that may be lost.
func WithLossDetection() Option {
	return func(client *Client) { client.detectsLosses = true }
}

// WithPlaintextTokens permits an http URL that is not on loopback.
func WithPlaintextTokens() Option {
	return func(client *Client) { client.allowPlaintextTokens = true }
}

// NewClient returns a client for adminURL. An invalid URL makes every request fail.
func NewClient(adminURL, token string, options ...Option) *Client {
	client := &Client{adminURL: adminURL, token: token, network: failover.Network{Resolver: new(failover.Resolver)}}
	for _, option := range options {
		option(client)
	}
	base, err := publicapi.ParseBaseURL(adminURL)
	if err == nil && !client.allowPlaintextTokens {
		err = publicapi.CheckTokenTransport(base)
	}
	if client.urlError = err; err == nil {
		client.baseURL, client.dialer = base.String(), client.network.NewDialer(base)
		client.transport = client.dialer.NewTransport()
	}
	return client
}

// Close closes idle connections.
func (client *Client) Close() {
	if client.transport != nil {
		client.transport.CloseIdleConnections()
	}
}

// GetStatus describes every shard.
func (client *Client) GetStatus(ctx context.Context) (ClusterStatus, error) {
	return getDocument[ClusterStatus](ctx, client, StatusPath)
}

// GetNodeStatus describes the node itself.
func (client *Client) GetNodeStatus(ctx context.Context) (NodeStatus, error) {
	return getDocument[NodeStatus](ctx, client, NodePath)
}

// ScanLayout returns at most limit keys of a data shard that are not less than start, with their holders.
func (client *Client) ScanLayout(ctx context.Context, shard wire.ShardID, start string, limit int) (Layout, error) {
	query := url.Values{"shard": {strconv.Itoa(int(shard))}, "start": {start}, "limit": {strconv.Itoa(limit)}}
	return getDocument[Layout](ctx, client, LayoutPath+"?"+query.Encode())
}

// ListTokens returns the tokens within the prefix of the client's token.
func (client *Client) ListTokens(ctx context.Context) (TokenList, error) {
	return getDocument[TokenList](ctx, client, TokensPath)
}

// GetRoster returns the current roster.
func (client *Client) GetRoster(ctx context.Context) (Roster, error) {
	return getDocument[Roster](ctx, client, RosterPath)
}

// GetSettings returns the current settings.
func (client *Client) GetSettings(ctx context.Context) (Settings, error) {
	return getDocument[Settings](ctx, client, SettingsPath)
}

// ExportClusterFile returns a cluster file with the current roster.
func (client *Client) ExportClusterFile(ctx context.Context) (ClusterFile, error) {
	return getDocument[ClusterFile](ctx, client, ClusterFilePath)
}

// ReadAuditLog returns the page of the node's audit log at offset.
func (client *Client) ReadAuditLog(ctx context.Context, offset int64) (AuditPage, error) {
	return getDocument[AuditPage](ctx, client, AuditPath+"?offset="+strconv.FormatInt(offset, 10))
}

func getDocument[Document any](ctx context.Context, client *Client, target string) (Document, error) {
	return exchangeDocuments[Document](ctx, client, http.MethodGet, target, Ticket{}, nil)
}

// exchangeDocuments sends input as JSON, unless it is nil.
func exchangeDocuments[Document any](ctx context.Context, client *Client, method, target string, ticket Ticket, input any) (Document, error) {
	document, err := sendRequest[Document](ctx, client, request{method: method, target: target, ticket: ticket}, input)
	if err != nil {
		return document, fmt.Errorf("administration API at %q: %w%s", client.adminURL, err, client.getErrorHint(err))
	}
	return document, nil
}

// getErrorHint returns a suffix for the errors that a wrong connection flag causes, and otherwise "".
func (client *Client) getErrorHint(err error) string {
	_, isUnknownAuthority := errors.AsType[x509.UnknownAuthorityError](err)
	switch {
	case isUnknownAuthority:
		return " (for a private certificate authority, set --ca-file)"
	case errors.Is(err, ErrAccessProofRequired):
		return fmt.Sprintf(" (then repeat the command with --admin-url %s)", client.adminURL)
	case errors.Is(err, publicapi.ErrUnknownPath):
		return " (--admin-url needs the port of admin_listen, not that of public_listen, and a node whose release has this command)"
	case strings.HasPrefix(client.adminURL, "http://") && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)):
		return " (if the node has admin_tls, use an https URL)"
	default:
		return ""
	}
}
