package adminapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"syscall"
	"time"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const maxResponseSize = 64 << 20

// Client sends requests to one node's administration listener. A node's refusal is a *publicapi.Problem.
type Client struct {
	adminURL, token      string
	transport            *http.Transport
	allowPlaintextTokens bool
}

// Option configures a Client.
type Option func(*Client)

// WithTLSConfig sets the TLS configuration for an https URL.
func WithTLSConfig(config *tls.Config) Option {
	return func(client *Client) { client.transport.TLSClientConfig = config }
}

// WithPlaintextTokens permits an http URL that is not on loopback.
func WithPlaintextTokens() Option {
	return func(client *Client) { client.allowPlaintextTokens = true }
}

// NewClient returns a client for adminURL. An invalid URL makes every request fail.
func NewClient(adminURL, token string, options ...Option) *Client {
	client := &Client{adminURL: adminURL, token: token, transport: &http.Transport{IdleConnTimeout: 30 * time.Second}}
	for _, option := range options {
		option(client)
	}
	return client
}

// Close closes idle connections.
func (client *Client) Close() { client.transport.CloseIdleConnections() }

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
	var document Document
	if err := client.send(ctx, method, target, ticket, input, &document); err != nil {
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
		return " (--admin-url needs the port of admin_listen, not that of public_listen)"
	case strings.HasPrefix(client.adminURL, "http://") && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)):
		return " (if the node has admin_tls, use an https URL)"
	default:
		return ""
	}
}

func (client *Client) send(ctx context.Context, method, target string, ticket Ticket, input, document any) error {
	base, err := publicapi.ParseBaseURL(client.adminURL)
	if err == nil && !client.allowPlaintextTokens {
		err = publicapi.CheckTokenTransport(base)
	}
	if err != nil {
		return err
	}
	var content []byte
	if input != nil {
		// encoding/json would replace invalid UTF-8, and so name another prefix or holder.
		if content, err = strictjson.Marshal(input, jsonv1.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false)); err != nil {
			return fmt.Errorf("encode the request: %w", err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, base.String()+target, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+client.token)
	if ticket.Value != "" {
		request.Header.Set(TicketHeader, ticket.Value)
	}
	response, err := client.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		return json.Unmarshal(body, document)
	}
	problem := new(publicapi.Problem)
	if json.Unmarshal(body, problem) != nil || problem.Type == "" {
		return fmt.Errorf("unexpected response with HTTP status %d", response.StatusCode)
	}
	return problem
}
