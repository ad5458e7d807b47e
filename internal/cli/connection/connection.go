// Package connection defines the flags and environment variables with which a command finds a cluster.
package connection

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/textfile"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// tokenVariable has no flag, because other users can read a process's arguments.
	tokenVariable = "SHIFTKV_TOKEN"
)

var errNoToken = errors.New("no token: set $" + tokenVariable + ", --token-file or --cluster")

// Flags holds the connection flags of one command.
type Flags struct {
	flagSet *pflag.FlagSet

	clusterFile, endpointsFile, clusterID, tokenFile, caFile string
	endpoints, adminURLs                                     []string
	allowPlaintextTokens                                     bool
	timeout                                                  time.Duration
}

// AddFlags adds the connection flags to command. The variable of --admin-url is SHIFTKV_ADMIN_URL, and so on.
func AddFlags(command *cobra.Command, defaultTimeout time.Duration) *Flags {
	flagSet := pflag.NewFlagSet("connection", pflag.ContinueOnError)
	flags := &Flags{flagSet: flagSet}
	flagSet.StringVar(&flags.clusterFile, "cluster", "", "`FILE` with the URLs and the token of a local cluster (cluster.json)")
	flagSet.StringSliceVar(&flags.endpoints, "endpoints", nil, "comma-separated public `URLs` of nodes")
	flagSet.StringVar(&flags.endpointsFile, "endpoints-file", "", "`FILE` from \"shiftkv endpoints export\", instead of --endpoints")
	flagSet.StringVar(&flags.clusterID, "cluster-id", "", "accept answers only from the cluster with this `ID`, or its successor (default: the ID in the token)")
	flagSet.StringSliceVar(&flags.adminURLs, "admin-url", nil, "comma-separated administration `URLs` of nodes")
	flagSet.StringVar(&flags.tokenFile, "token-file", "", "`FILE` with the token, instead of $"+tokenVariable)
	flagSet.StringVar(&flags.caFile, "ca-file", "", "`FILE` with the PEM certificates to trust, instead of the system's")
	flagSet.BoolVar(&flags.allowPlaintextTokens, "allow-plaintext-tokens", false, "send the token to http URLs that are not on loopback")
	flagSet.DurationVar(&flags.timeout, "timeout", defaultTimeout, "time limit, including retries")
	flagSet.VisitAll(func(flag *pflag.Flag) { flag.Usage += " [$" + getVariableName(flag.Name) + "]" })
	command.Flags().AddFlagSet(flagSet)
	command.MarkFlagsMutuallyExclusive("endpoints", "endpoints-file")
	return flags
}

func getVariableName(flagName string) string {
	return "SHIFTKV_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// Settings is the result of combining flags, environment variables and files.
type Settings struct {
	Endpoints, AdminURLs []string
	// ClusterID is empty if neither a flag, a file nor the token names the cluster.
	ClusterID string
	Timeout   time.Duration

	// namedList, unless nil, is the content of --endpoints-file, even if Endpoints are those of a successor.
	namedList            *client.EndpointList
	getToken             func() (string, error)
	onSuccessor          func(*client.EndpointList)
	getAdminNodes        func() ([]*adminNode, error)
	network              failover.Network
	allowPlaintextTokens bool
}

// Load resolves the settings. A flag overrides its variable, and both override the cluster file, except
// that --cluster overrides the variables that name URLs or the cluster ID.
func (flags *Flags) Load() (Settings, error) {
	if err := flags.applyEnvironment(); err != nil {
		return Settings{}, err
	}
	if flags.timeout <= 0 {
		return Settings{}, fmt.Errorf("--timeout is %s, and must be positive", flags.timeout)
	}
	settings := Settings{
		Endpoints: flags.endpoints, AdminURLs: flags.adminURLs, Timeout: flags.timeout, allowPlaintextTokens: flags.allowPlaintextTokens,
		network: failover.Network{Resolver: new(failover.Resolver)},
	}
	var cluster client.ClusterFile
	var err error
	if flags.clusterFile != "" {
		if cluster, err = client.LoadClusterFile(flags.clusterFile); err != nil {
			return Settings{}, fmt.Errorf(`%w (--cluster takes the cluster.json of "shiftkv dev"; for another cluster, set --endpoints and --admin-url)`, err)
		}
	}
	if flags.endpointsFile != "" && (len(settings.Endpoints) == 0 || flags.flagSet.Changed("endpoints-file")) {
		list, current, err := loadEndpointsFile(flags.endpointsFile)
		if err != nil {
			return Settings{}, err
		}
		settings.onSuccessor = newSuccessorRecorder(flags.endpointsFile, os.Stderr)
		settings.Endpoints, settings.ClusterID, settings.namedList = current.GetURLs(), current.GetClusterID(), list
		if current.Succeeds(strings.ToLower(flags.clusterID)) {
			flags.clusterID = ""
		}
	}
	if len(settings.Endpoints) == 0 {
		settings.Endpoints, settings.ClusterID = cluster.GetEndpoints(), cluster.ClusterID
	}
	if len(settings.AdminURLs) == 0 {
		for _, node := range cluster.Nodes {
			settings.AdminURLs = append(settings.AdminURLs, node.AdminURL)
		}
	}
	settings.getToken = func() (string, error) { return flags.loadToken(cluster.Token) }
	if settings.ClusterID, err = resolveClusterID(cmp.Or(flags.clusterID, settings.ClusterID), settings.getToken); err != nil {
		return Settings{}, err
	}
	if flags.caFile != "" {
		settings.network.TLSConfig, err = loadTLSConfig(flags.caFile)
	}
	return settings.withNewAdminNodes(), err
}

// LoadEndpointList reads the output of "shiftkv endpoints export".
func LoadEndpointList(path string) (*client.EndpointList, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return client.ParseEndpointList(content)
}

func resolveClusterID(configuredID string, getToken func() (string, error)) (string, error) {
	if configuredID != "" {
		return publicapi.ParseClusterID(configuredID)
	}
	token, err := getToken()
	if errors.Is(err, errNoToken) {
		return "", nil
	}
	return publicapi.GetTokenClusterID(token), err
}

func (flags *Flags) applyEnvironment() error {
	var errs []error
	flags.flagSet.VisitAll(func(flag *pflag.Flag) {
		name := getVariableName(flag.Name)
		isOverridden := flag.Changed || (flags.flagSet.Changed("cluster") && slices.Contains([]string{"endpoints", "endpoints-file", "admin-url", "cluster-id"}, flag.Name))
		if value := os.Getenv(name); value != "" && !isOverridden {
			if err := flag.Value.Set(value); err != nil {
				errs = append(errs, fmt.Errorf("invalid value %q of $%s: %w", value, name, err))
			}
		}
	})
	return errors.Join(errs...)
}

func (flags *Flags) loadToken(clusterToken string) (string, error) {
	token := os.Getenv(tokenVariable)
	if flags.tokenFile != "" && (token == "" || flags.flagSet.Changed("token-file")) {
		content, err := os.ReadFile(flags.tokenFile)
		if err != nil {
			return "", fmt.Errorf("read token file: %w", err)
		}
		if content, _, err = transform.Bytes(textfile.NewDecoder(), content); err != nil {
			return "", fmt.Errorf("token file %q: %w", flags.tokenFile, err)
		}
		if token = strings.TrimSpace(string(content)); token == "" {
			return "", fmt.Errorf("token file %q is empty", flags.tokenFile)
		}
	}
	if token = cmp.Or(token, clusterToken); token == "" {
		return "", errNoToken
	}
	return strings.TrimSpace(token), nil
}

func loadTLSConfig(caFile string) (*tls.Config, error) {
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("CA file %q has no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}

// NewReadClient returns a client that has no token.
func (settings Settings) NewReadClient() (*client.Client, error) { return settings.newClient("") }

// NewWriteClient returns a client that has the token.
func (settings Settings) NewWriteClient() (*client.Client, error) {
	token, err := settings.getToken()
	if err != nil {
		return nil, err
	}
	return settings.newClient(token)
}

func (settings Settings) newClient(token string) (*client.Client, error) {
	if len(settings.Endpoints) == 0 {
		return nil, errors.New("no endpoints: set --cluster or --endpoints")
	}
	return client.New(client.Config{
		Endpoints: settings.Endpoints, ClusterID: settings.ClusterID, Token: token, OnSuccessor: settings.onSuccessor,
		TLSConfig: settings.network.TLSConfig, AllowPlaintextTokens: settings.allowPlaintextTokens,
	})
}

// GetToken returns the secret that authorizes requests.
func (settings Settings) GetToken() (string, error) { return settings.getToken() }

// WithToken returns settings that use token.
func (settings Settings) WithToken(token string) Settings {
	settings.getToken = func() (string, error) { return token, nil }
	return settings.withNewAdminNodes()
}

// GetNetwork returns the resolver of this command, and the TLS configuration of --ca-file.
func (settings Settings) GetNetwork() failover.Network { return settings.network }

// NewAdminClients returns a client for each of AdminURLs.
func (settings Settings) NewAdminClients() ([]*adminapi.Client, error) {
	if len(settings.AdminURLs) == 0 {
		return nil, errors.New("no administration URL: set --cluster or --admin-url")
	}
	token, err := settings.getToken()
	if err != nil {
		return nil, err
	}
	options := []adminapi.Option{adminapi.WithTLSConfig(settings.network.TLSConfig), adminapi.WithResolver(settings.network.Resolver), adminapi.WithLossDetection()}
	if settings.allowPlaintextTokens {
		options = append(options, adminapi.WithPlaintextTokens())
	}
	clients := make([]*adminapi.Client, len(settings.AdminURLs))
	for index, adminURL := range settings.AdminURLs {
		clients[index] = adminapi.NewClient(adminURL, token, options...)
	}
	return clients, nil
}
