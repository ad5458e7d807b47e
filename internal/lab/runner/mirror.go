package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/mirror"
)

// startMirror precedes the first write, so that the archive must have all of them. It runs until ctx ends.
func (r *runner) startMirror(ctx context.Context) error {
	if r.Scenario.Mirror == nil {
		return nil
	}
	if r.Topology.IsMultiMachine() {
		return errors.New("a scenario with mirror needs a single machine, because the check needs the whole history")
	}
	if retention := r.Scenario.Mirror.FeedRetention; retention > 0 {
		arguments := []string{"cluster", "feed-retention", retention.String(), "--admin-url", r.localNodes[0].GetAdminURL()}
		command := exec.CommandContext(ctx, r.ProductCommand[0], slices.Concat(r.ProductCommand[1:], arguments)...)
		command.Env = append(os.Environ(), "SHIFTKV_TOKEN="+r.cluster.GetToken())
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("set mirror.feed_retention: %w: %s", err, output)
		}
	}
	r.mirror = mirror.New(mirror.Config{
		Scenario: r.Scenario, Command: r.ProductCommand, Endpoints: r.Topology.GetPublicURLs(), Token: r.cluster.GetToken(),
		Directory: filepath.Join(r.cluster.Directory, "mirror"), LogPath: filepath.Join(string(r.Output), "mirror.log"), ReportProblem: r.reportProblem,
	})
	r.background.Go(func() { r.mirror.Run(ctx) })
	return r.runPhase(ctx, "mirror", r.Scenario.Schedule.Startup, r.mirror.WaitUntilComplete)
}

// checkMirror follows the resolution of the unknown writes.
func (r *runner) checkMirror(ctx context.Context) error {
	if r.mirror == nil {
		return nil
	}
	if err := r.recorder.Sync(); err != nil {
		return err
	}
	operations, err := history.ReadFiles(r.Output.ListHistoryPaths()...)
	if err != nil {
		return err
	}
	gates, err := r.mirror.Evaluate(ctx, operations)
	for _, gate := range gates {
		r.addGate(gate)
	}
	return err
}
