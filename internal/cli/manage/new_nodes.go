package manage

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func addOldKeysFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("accept-old-keys", false, "accept keys from before the last offboarding, which peers trust until each node has run")
}

// loadNewNodes reads the roster files at paths.
func (s *session) loadNewNodes(ctx context.Context, paths []string, acceptsOldKeys bool) (_ []adminapi.Node, err error) {
	var entries []config.RosterEntry
	var nodes []wire.Node
	for _, path := range paths {
		loaded, err := config.LoadRoster(path)
		if err != nil {
			return nil, err
		}
		for _, entry := range loaded {
			entries, nodes = append(entries, entry), append(nodes, entry.ToNode(0))
		}
	}
	if !acceptsOldKeys {
		err = s.checkKeyAges(ctx, entries)
	}
	return admin.DescribeNodes(nodes), err
}

// checkKeyAges refuses a new key of which an offboarded person may have a copy. A time in the future proves no age.
func (s *session) checkKeyAges(ctx context.Context, entries []config.RosterEntry) error {
	settings, err := callAdmin(ctx, s, (*adminapi.Client).GetSettings)
	if err != nil || settings.KeyCutoff.IsZero() {
		return err
	}
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		createdAt, key := entry.KeyCreatedAt.ToTime(), config.FormatPublicKey(entry.PublicKey)
		if createdAt.After(settings.KeyCutoff) && createdAt.Before(settings.ClusterTime.Add(wire.MaxClockSkew)) {
			continue
		}
		if !slices.ContainsFunc(roster.Nodes, func(node adminapi.Node) bool { return node.InitialKey == key || slices.Contains(node.PublicKeys, key) }) {
			return fmt.Errorf(`the node at %s may have a key that a former operator has copied, because its key_created_at is not between the offboarding at %s and now: `+
				`run "shiftkv node init" in a new directory, or add --accept-old-keys and start the node at once`, entry.Address, formatTime(settings.KeyCutoff))
		}
	}
	return nil
}
