package setup

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/release"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print this program's version, and the formats that it runs", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		version, formats := release.GetVersion(), wire.NewFormats(wire.FormatVersion)
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{
				"software_version": version, "oldest_format": formats.Oldest, "newest_format": formats.Newest,
			})
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Version: %s\nOldest format: %d\nNewest format: %d\n", version, formats.Oldest, formats.Newest)
		return err
	}
	return command
}
