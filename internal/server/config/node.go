package config

import (
	"log/slog"
	"math"
	"path/filepath"
	"strings"
	"time"
)

// The defaults and limits of a node's configuration.
const (
	DefaultKeyFile       = "node.key"
	DefaultClusterFile   = "cluster.yaml"
	DefaultDataDirectory = "data"
	DefaultAuditFile     = "audit.log"
	DefaultShutdownDelay = time.Second
	DefaultPublicListen  = ":7000"
	DefaultAdminListen   = "127.0.0.1:7002"
)

// Node is the configuration of one node.
type Node struct {
	KeyFile       string
	ClusterFile   string
	DataDirectory string
	AuditFile     string
	PeerAddresses PeerAddresses
	// PeerListen is empty if the node listens for peers on its roster address.
	PeerListen   string
	PublicListen string
	AdminListen  string
	// MemoryLimit is the resident memory of the process in bytes. Zero selects GetDefaultMemoryLimit.
	MemoryLimit int64
	// CacheSize is the size in bytes of the cache of values and pages. Zero selects a share of MemoryLimit.
	CacheSize int64
	PublicTLS TLSFiles
	AdminTLS  TLSFiles
	// AllowPlaintextTokens permits listeners, and tokens, with neither TLS nor loopback. It is off because the network
	// could read the tokens and alter reads. Set it behind a proxy that terminates TLS (journal/bug-plaintext-reads.md).
	AllowPlaintextTokens bool
	// MaxConnections limits the connections of the public listener. Zero derives it from MemoryLimit.
	MaxConnections int
	// ShutdownDelay is the time for which a stopping node fails /readyz but still serves.
	ShutdownDelay time.Duration
	LogLevel      slog.Level
	// IsLogJSON selects JSON Lines instead of key=value pairs.
	IsLogJSON bool
	// IsSingleNodeConfirmed is the flag --confirm-single-node of "shiftkv serve". The file has no such field.
	IsSingleNodeConfirmed bool
}

// TLSFiles names a PEM certificate chain and its private key. The zero value selects plain HTTP.
type TLSFiles struct {
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
}

// LoadNode reads a node's configuration and applies the defaults. It makes every path absolute: a relative
// path is relative to the directory of the configuration file.
func LoadNode(path string) (Node, error) {
	file, err := loadDocument(path)
	if err != nil {
		return Node{}, err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Node{}, err
	}
	parsePath := func(text string) (string, error) {
		_, err := parseText(text)
		return ResolvePath(directory, text), err
	}
	fields := file.readMapping(file.root, "key_file", "cluster_file", "data_directory", "audit_file", "shutdown_delay", "peer_listen", "peer_addresses",
		"public_listen", "admin_listen", "memory_limit", "cache_size", "public_tls", "admin_tls", "allow_plaintext_tokens", "max_connections", "log_level", "log_format")
	node := Node{
		KeyFile:              readOptional(fields, "key_file", parsePath, ResolvePath(directory, DefaultKeyFile)),
		ClusterFile:          readOptional(fields, "cluster_file", parsePath, ResolvePath(directory, DefaultClusterFile)),
		DataDirectory:        readOptional(fields, "data_directory", parsePath, ResolvePath(directory, DefaultDataDirectory)),
		AuditFile:            readOptional(fields, "audit_file", parsePath, ResolvePath(directory, DefaultAuditFile)),
		ShutdownDelay:        readOptional(fields, "shutdown_delay", newDurationParser(time.Millisecond), DefaultShutdownDelay),
		PeerAddresses:        readPeerAddresses(fields),
		PeerListen:           readOptional(fields, "peer_listen", ParseListenAddress, ""),
		PublicListen:         readOptional(fields, "public_listen", ParseListenAddress, DefaultPublicListen),
		AdminListen:          readOptional(fields, "admin_listen", ParseListenAddress, DefaultAdminListen),
		MemoryLimit:          readOptional(fields, "memory_limit", newSizeParser(MinMemoryLimit), 0),
		CacheSize:            readOptional(fields, "cache_size", newSizeParser(MinCacheSize), 0),
		PublicTLS:            readTLSFiles(fields, "public_tls", parsePath),
		AdminTLS:             readTLSFiles(fields, "admin_tls", parsePath),
		AllowPlaintextTokens: readOptional(fields, "allow_plaintext_tokens", parseBoolean, false),
		MaxConnections:       readOptional(fields, "max_connections", newIntegerParser(1, math.MaxInt32), 0),
		LogLevel:             readOptional(fields, "log_level", parseLogLevel, slog.LevelInfo),
		IsLogJSON:            readOptional(fields, "log_format", parseLogFormat, false),
	}
	checkListenersDiffer(fields, node)
	return node, file.getError()
}

// ResolvePath returns path if it is absolute, and otherwise joins it to directory.
func ResolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(directory, path)
}

func readTLSFiles(parent mapping, name string, parsePath func(string) (string, error)) TLSFiles {
	if parent.fields[name] == nil {
		return TLSFiles{}
	}
	fields := parent.document.readMapping(parent.fields[name], "certificate_file", "key_file")
	return TLSFiles{
		CertificateFile: readRequired(fields, "certificate_file", parsePath),
		KeyFile:         readRequired(fields, "key_file", parsePath),
	}
}

func checkListenersDiffer(fields mapping, node Node) {
	listeners := []struct{ name, address string }{
		{"peer_listen", node.PeerListen}, {"public_listen", node.PublicListen}, {"admin_listen", node.AdminListen},
	}
	for index, listener := range listeners {
		for _, earlier := range listeners[:index] {
			if DoListenersOverlap(listener.address, earlier.address) {
				fields.document.addErrorf(max(fields.getLine(listener.name), fields.getLine(earlier.name)),
					"%s %q overlaps %s %q: each listener needs its own port", listener.name, listener.address, earlier.name, earlier.address)
			}
		}
	}
}

// WriteNode creates a configuration file with the fields of node that are not zero. It fails if path exists.
func WriteNode(path string, node Node) error {
	logFormat := ""
	if node.IsLogJSON {
		logFormat = "json"
	}
	content, err := encodeYAML(struct {
		KeyFile              string        `yaml:"key_file,omitempty"`
		ClusterFile          string        `yaml:"cluster_file,omitempty"`
		DataDirectory        string        `yaml:"data_directory,omitempty"`
		AuditFile            string        `yaml:"audit_file,omitempty"`
		ShutdownDelay        time.Duration `yaml:"shutdown_delay,omitempty"`
		PeerListen           string        `yaml:"peer_listen,omitempty"`
		PublicListen         string        `yaml:"public_listen,omitempty"`
		AdminListen          string        `yaml:"admin_listen,omitempty"`
		MemoryLimit          string        `yaml:"memory_limit,omitempty"`
		CacheSize            string        `yaml:"cache_size,omitempty"`
		PublicTLS            TLSFiles      `yaml:"public_tls,omitempty"`
		AdminTLS             TLSFiles      `yaml:"admin_tls,omitempty"`
		AllowPlaintextTokens bool          `yaml:"allow_plaintext_tokens,omitempty"`
		MaxConnections       int           `yaml:"max_connections,omitempty"`
		LogLevel             string        `yaml:"log_level"`
		LogFormat            string        `yaml:"log_format,omitempty"`
	}{
		node.KeyFile, node.ClusterFile, node.DataDirectory, node.AuditFile, node.ShutdownDelay, node.PeerListen, node.PublicListen, node.AdminListen,
		formatSize(node.MemoryLimit), formatSize(node.CacheSize), node.PublicTLS, node.AdminTLS, node.AllowPlaintextTokens, node.MaxConnections,
		strings.ToLower(node.LogLevel.String()), logFormat,
	})
	if err != nil {
		return err
	}
	return CreateFile(path, content, 0o644)
}
