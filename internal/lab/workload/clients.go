package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
)

// A writer may keep a connection to every node, so their number falls as the cluster grows.
const (
	writerConnectionBudget = 1024
	maxWriterCount         = 64
)

// zonedClient is a client whose connections come from the addresses of one zone.
type zonedClient struct {
	*client.Client
	zone uint8
}

// clientSet holds interchangeable clients.
type clientSet []zonedClient

func (s clientSet) pickClient(random *rand.Rand) zonedClient { return s[random.IntN(len(s))] }

func (s clientSet) close() {
	for _, member := range s {
		member.Close()
	}
}

// mustCreateClient is client.New for endpoints that newWriterClients has already accepted.
func mustCreateClient(config client.Config) *client.Client {
	created, err := client.New(config)
	if err != nil {
		panic(err)
	}
	return created
}

func (c Config) newDialer(sourceAddresses []netip.Addr) *dialing.Dialer {
	return &dialing.Dialer{SourceAddresses: sourceAddresses, RoundTrip: c.Scenario.Network.ClientRoundTrip, TLSConfig: c.TLSConfig}
}

// getZoneCount returns 1 in a run without zones.
func (c Config) getZoneCount() int { return max(len(c.ClientAddresses), 1) }

func (c Config) newZoneDialer(zone int) *dialing.Dialer {
	if len(c.ClientAddresses) == 0 {
		return c.newDialer(nil)
	}
	dialer := c.newDialer(c.ClientAddresses[zone])
	if len(c.zones) > 1 {
		dialer.Zone = &c.zones[zone]
	}
	return dialer
}

// buildWriterConfig describes a client with the token, which loses replyLossShare of its replies.
func (c Config) buildWriterConfig(endpoints []string, zone int, replyLossShare float64) client.Config {
	dialer := c.newZoneDialer(zone)
	return client.Config{
		ClusterID: c.ClusterID, Endpoints: endpoints, Token: c.Token, AllowPlaintextTokens: true, TLSConfig: c.TLSConfig,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dialer.DialContext(ctx, network, address)
			if err == nil && replyLossShare > 0 {
				connection = lossyConnection{connection, replyLossShare}
			}
			return connection, err
		},
	}
}

// writerClients holds the clients of one generator that have the token.
type writerClients struct {
	reliable clientSet
	// losingSomeReplies loses each reply with probability 1/2, and losingAllReplies never receives one. Both are in zone 0.
	losingSomeReplies, losingAllReplies zonedClient
}

func newWriterClients(config Config) (*writerClients, error) {
	losingAllReplies, err := client.New(config.buildWriterConfig(config.Endpoints, 0, 1))
	if err != nil {
		return nil, err
	}
	writers := &writerClients{
		losingAllReplies:  zonedClient{Client: losingAllReplies},
		losingSomeReplies: zonedClient{Client: mustCreateClient(config.buildWriterConfig(config.Endpoints, 0, 0.5))},
	}
	writerCount := min(writerConnectionBudget/len(config.Endpoints), maxWriterCount)
	for range max(writerCount/config.getZoneCount(), 1) {
		for zone := range config.getZoneCount() {
			template := config.attachEndpointList(config.buildWriterConfig(config.Endpoints, zone, 0))
			writers.reliable = append(writers.reliable, zonedClient{mustCreateClient(template), uint8(zone)})
		}
	}
	return writers, nil
}

func (w *writerClients) close() {
	w.reliable.close()
	w.losingSomeReplies.Close()
	w.losingAllReplies.Close()
}

var errReplyLost = errors.New("the harness discarded the reply")

// lossyConnection breaks after a reply has arrived, so the server has handled the request.
type lossyConnection struct {
	net.Conn
	lossShare float64
}

func (c lossyConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 && rand.Float64() < c.lossShare {
		return 0, errReplyLost
	}
	return size, err
}
