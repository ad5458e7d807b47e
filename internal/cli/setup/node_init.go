package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/node"
)

func newNodeInitCommand() *cobra.Command {
	var options node.InitializeOptions
	command := &cobra.Command{
		Use:   "init --address IP:PORT",
		Short: "Create a node's key, configuration and data directory",
		Long: `Create a node's key, configuration and data directory, and print its roster entry.

Run it on the node's own machine: the private key never leaves it. Append the entries of all
nodes to one roster file, and pass that to "shiftkv cluster init" or "shiftkv node add". No file
is overwritten: a repetition with the same address, public URL, host and zone prints the same entry.`,
		Example: "  shiftkv node init --dir /var/lib/shiftkv --address 192.0.2.1:7001 --zone oslo >> roster.yaml",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runNodeInit(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.Address, "address", "", "IP address and port at which peers reach this node, over UDP and TCP")
	flags.StringVar(&options.Directory, "dir", ".", "directory for the key and the configuration")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data directory (default DIR/"+config.DefaultDataDirectory+")")
	flags.StringVar(&options.ClusterFile, "cluster-file", "", "cluster file, which the nodes of one machine may share (default DIR/"+config.DefaultClusterFile+")")
	flags.StringVar(&options.PublicURL, "public-url", "", "URL at which clients reach this node (default: HTTP on --public-listen)")
	flags.StringVar(&options.Host, "host", "", "name of the physical machine (default: the IP address of --address)")
	flags.StringVar(&options.Zone, "zone", "", "name of the failure domain, such as a data centre")
	flags.StringVar(&options.PeerListen, "peer-listen", "", "address to bind for peers (default: --address)")
	flags.StringVar(&options.PublicListen, "public-listen", config.DefaultPublicListen, "address to bind for clients")
	flags.StringVar(&options.AdminListen, "admin-listen", config.DefaultAdminListen, "address to bind for administration and metrics")
	flags.BoolVar(&options.AllowPlaintextTokens, "allow-plaintext-tokens", false, "serve plain HTTP outside loopback: behind a proxy that terminates TLS, or on a test network")
	requireFlag(command, "address")
	return command
}

func runNodeInit(command *cobra.Command, options node.InitializeOptions) (err error) {
	// A path in a flag is relative to the working directory, and one in the configuration to its own directory.
	for _, path := range []*string{&options.DataDirectory, &options.ClusterFile} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	defer signals.HoldFirst(command.Context())()
	entry, err := node.Initialize(options)
	isRepeated := errors.Is(err, fs.ErrExist)
	if initializeErr := err; isRepeated {
		if entry, err = node.LoadInitializedEntry(options); err != nil {
			err = errors.Join(initializeErr, err)
		}
	}
	if err != nil {
		return err
	}
	content, err := config.FormatRoster(entry)
	if err != nil {
		return err
	}
	if _, err := command.OutOrStdout().Write(content); err != nil {
		return err
	}
	if isRepeated {
		fmt.Fprintf(command.ErrOrStderr(), "The node is already initialized. No file has changed, so %s keeps its settings.\n", filepath.Join(options.Directory, node.ConfigFileName))
		return nil
	}
	fmt.Fprintf(command.ErrOrStderr(), "The roster entry is also in %s. Once the cluster file is at %s, run:\n  shiftkv serve --config %s\n",
		filepath.Join(options.Directory, node.RosterEntryFileName), cmp.Or(options.ClusterFile, filepath.Join(options.Directory, config.DefaultClusterFile)),
		filepath.Join(options.Directory, node.ConfigFileName))
	listeners := config.Node{PublicListen: options.PublicListen, AdminListen: options.AdminListen, AllowPlaintextTokens: options.AllowPlaintextTokens}
	if err := listeners.CheckPlaintextListeners(); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Edit that file first, or the node will refuse to start:\n%v\n", err)
	}
	return nil
}
