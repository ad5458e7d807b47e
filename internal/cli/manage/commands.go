// Package manage implements the commands that administer a running cluster: tokens, offboarding, roster
// changes, maintenance and the audit log. Results go to standard output, and progress to standard error.
package manage

import (
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/setup"
)

// exitNotMet is the exit code of a check whose answer is no. An error has code 1.
const exitNotMet = 2

// AddCommands adds this package's commands to root, which must already have those of the packages setup and data.
func AddCommands(root *cobra.Command) {
	root.AddCommand(
		setup.NewParentCommand("token", "Create, list and revoke tokens", newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand(),
			newTokenExportCommand(), newTokenImportCommand()),
		setup.NewParentCommand("relocation", "Start, pause and resume relocation", newRelocationStartCommand(),
			newPauseCommand("pause", "Pause relocation; rotation continues", true), newPauseCommand("resume", "Resume relocation", false)),
		setup.NewParentCommand("upgrade", "Follow and finalize a rolling upgrade", newUpgradeStatusCommand(), newUpgradeFinalizeCommand()),
		newRotateCommand(), newExposureCommand(), newOffboardCommand(), newExplainCommand(), newAuditCommand(), newTopCommand(),
	)
	for _, parent := range root.Commands() {
		switch parent.Name() {
		case "node":
			parent.AddCommand(newNodeListCommand(), newNodeTargetsCommand(), newNodeAddCommand(), newNodeRemoveCommand(), newNodeReplaceCommand(),
				newRekeyCommand(), newOKToStopCommand(), newRecoverWithoutCommand())
		case "backup":
			parent.AddCommand(newBackupSalvageCommand())
		case "cluster":
			parent.AddCommand(newClusterExportCommand(), newSetFaultsCommand(), newFeedRetentionCommand(), newAcknowledgeDivergenceCommand())
			parent.AddCommand(newSuccessionCommands()...)
		}
	}
}

// notMetError is the negative answer of a check.
type notMetError struct{ error }

func (notMetError) ExitCode() int { return exitNotMet }

func (err notMetError) Unwrap() error { return err.error }

func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print the result as JSON")
}

func (s *session) printJSON(document any) error { return json.NewEncoder(s.output).Encode(document) }

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// formatText quotes text that is empty, or that a terminal would not show literally.
func formatText(text string) string {
	if text == "" || !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(time.RFC3339)
}
