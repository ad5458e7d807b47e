package setup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

const plannedNodesFlag = "planned-nodes"

// selectShardCount asks for plannedNodeCount if it is zero and a person can answer.
func selectShardCount(command *cobra.Command, nodeCount, plannedNodeCount int) (_ int, err error) {
	if plannedNodeCount == 0 {
		plannedNodeCount = nodeCount
		if term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd())) {
			plannedNodeCount, err = askPlannedNodeCount(command.InOrStdin(), command.ErrOrStderr(), nodeCount)
		}
	}
	if err == nil && (plannedNodeCount < nodeCount || plannedNodeCount > config.MaxNodeCount) {
		err = fmt.Errorf("the planned node count is %d, expected from the roster's %d to %d", plannedNodeCount, nodeCount, config.MaxNodeCount)
	}
	return placement.GetShardCount(plannedNodeCount), err
}

func askPlannedNodeCount(input io.Reader, output io.Writer, nodeCount int) (int, error) {
	fmt.Fprintf(output, "The number of shards never changes, and limits the rate of writes.\nTo how many nodes may this cluster grow? [%d] ", nodeCount)
	line, err := bufio.NewReader(input).ReadString('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if line = strings.TrimSpace(line); line == "" {
		return nodeCount, nil
	}
	count, err := strconv.Atoi(line)
	if err != nil {
		return 0, fmt.Errorf("the planned node count is %.50q, expected an integer without separators", line)
	}
	return count, nil
}
