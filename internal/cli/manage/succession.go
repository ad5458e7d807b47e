package manage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/textfile"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func newSuccessionCommands() []*cobra.Command {
	freeze := &cobra.Command{
		Use:   "freeze",
		Short: "Refuse all writes, so that a backup is complete",
		Long: `Refuse writes, imports and restores, while reads and backups continue. Once the command has exited with 0,
no key changes until "shiftkv cluster unfreeze". Use it before the backup for a successor cluster.`,
	}
	unfreeze := &cobra.Command{
		Use:   "unfreeze",
		Short: "Accept writes again",
		Long:  `Accept writes again after "shiftkv cluster freeze". A successor that was restored meanwhile lacks those writes.`,
	}
	return []*cobra.Command{
		setFreezeRunner(freeze, true, "Cluster %s is frozen. No shard accepts a write."),
		setFreezeRunner(unfreeze, false, "Cluster %s accepts writes."),
		newSucceedCommand(), newRetireCommand(),
	}
}

func setFreezeRunner(command *cobra.Command, isFrozen bool, format string) *cobra.Command {
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) error {
		state, err := s.changeSuccession(ctx, adminapi.SuccessionChange{Freeze: &isFrozen})
		if err == nil && !isFrozen && state.AwaitsRetirement {
			return notMetError{errors.New("the cluster is not frozen, but is " + adminapi.AwaitedRetirementText)}
		}
		if err == nil {
			s.reportf(format, state.ClusterID)
		}
		return err
	})
}

func newSucceedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "succeed OLD_CLUSTER_ID [OTHER_ID...]",
		Short: "Make this restored cluster the successor of another",
		Long: `Make this cluster the successor of the one whose backup it has restored, and of that one's predecessors.
Each of their clients that reaches one of its nodes then moves to it, and never goes back. This cannot be undone,
so never run it in a staging cluster. Name further IDs to take over the clients of an abandoned successor too.

This cluster then refuses writes, because the old one would answer reads with older values. "shiftkv token import" ends that,
and so does a repetition with --predecessor. Give it "retired" once every named cluster is retired or its disks are erased, or
"unreachable" if it is down and you keep clients from reaching it again.

The command prints the endpoint list for "shiftkv cluster retire" and for new apps.`,
		Example: "  shiftkv cluster succeed d7956504e2502c782502dd89619385fc > successor.json",
		Args:    cobra.MinimumNArgs(1),
	}
	predecessorState := command.Flags().String("predecessor", "", "accept writes, because the old cluster's `STATE` is retired or unreachable")
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		state, err := s.changeSuccession(ctx, adminapi.SuccessionChange{Predecessors: arguments, PredecessorState: adminapi.PredecessorState(*predecessorState)})
		if err != nil {
			return err
		}
		s.reportf("Cluster %s succeeds %s.", state.ClusterID, strings.Join(state.Predecessors, " and "))
		s.reportPredecessorState(state.AwaitsRetirement, state.MayPredecessorRun)
		return s.printJSON(state.Endpoints)
	})
}

func (s *session) reportPredecessorState(awaitsRetirement, mayPredecessorRun bool) {
	if awaitsRetirement {
		s.reportf("This cluster is %s.", adminapi.AwaitedRetirementText)
	} else if mayPredecessorRun {
		s.reportf(`A predecessor may still save writes, so this cluster resolves none as failed. Once all are retired or erased, name each in "shiftkv cluster succeed IDS --predecessor retired".`)
	}
}

func newRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire SUCCESSOR_FILE",
		Short: "Stop serving keys permanently, and send clients to the successor",
		Long: `Refuse all reads, writes and changes of tokens permanently, and give clients the successor's endpoint list instead.
SUCCESSOR_FILE is the output of "shiftkv cluster succeed" in the new cluster.

The keys cannot be read afterwards. So the command refuses unless the cluster is frozen, and no key has changed since
the start of the backup that the successor has restored. If a writer's clock is ahead, the command then waits until the
write IDs that this cluster has decided are in the past, which takes up to 5 minutes.`,
		Example: "  shiftkv cluster retire successor.json",
		Args:    cobra.ExactArgs(1),
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "retire a cluster that may have writes that the successor lacks")
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		list, err := loadSuccessorList(arguments[0])
		if err != nil {
			return fmt.Errorf("successor file %q: %w", arguments[0], err)
		}
		state, err := s.changeSuccession(ctx, adminapi.SuccessionChange{Successor: &list, AcceptsDataLoss: *acceptsDataLoss})
		if err == nil {
			s.reportf("Cluster %s is retired, and sends its clients to %s. Its tokens can no longer change, so export them now.", state.ClusterID, state.SuccessorID)
		}
		return err
	})
}

func loadSuccessorList(path string) (document adminapi.SuccessorList, _ error) {
	content, err := os.ReadFile(path)
	if err == nil {
		_, err = client.ParseEndpointList(content)
	}
	if err == nil {
		content, _, err = transform.Bytes(textfile.NewDecoder(), content)
	}
	if err != nil {
		return document, err
	}
	return document, json.Unmarshal(content, &document)
}

// changeSuccession returns once every shard has confirmed change.
func (s *session) changeSuccession(ctx context.Context, change adminapi.SuccessionChange) (adminapi.Succession, error) {
	state, err := sendAction(ctx, s, adminapi.ChangeSuccession, change)
	if err != nil || state.PendingShardCount == 0 {
		return state, err
	}
	err = s.waitUntil(ctx, func() (bool, string, error) {
		pending, err := sendAction(ctx, s, adminapi.ChangeSuccession, adminapi.SuccessionChange{})
		return pending.PendingShardCount == 0, fmt.Sprintf("shards that have not confirmed the change: %d", pending.PendingShardCount), err
	})
	if err != nil {
		err = fmt.Errorf("the change is committed but incomplete, so repeat the command: %w", err)
	}
	return state, err
}
