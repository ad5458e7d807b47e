package runner

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// healthCheckCount runs of the command are evenly spaced over the baseline. Each asks another node.
const healthCheckCount = 3

// runHealthChecks adds a gate that holds if "shiftkv status --check" succeeds each time from start to end.
func (r *runner) runHealthChecks(ctx context.Context, start, end time.Time) {
	gate := report.Gate{
		ID: "health", Description: "status --check passes before the first fault", Limit: "exit code 0",
		Status: report.StatusPassed, Measured: "every check passed",
	}
	for index := range healthCheckCount {
		if !timing.SleepUntil(ctx, start.Add(end.Sub(start)*time.Duration(index)/healthCheckCount)) {
			return
		}
		adminURL := r.localNodes[index%len(r.localNodes)].GetAdminURL()
		command := exec.CommandContext(ctx, r.ProductCommand[0], slices.Concat(r.ProductCommand[1:], []string{"status", "--check", "--admin-url", adminURL})...)
		var errorOutput bytes.Buffer
		command.Env, command.Stderr = append(os.Environ(), "SHIFTKV_TOKEN="+r.cluster.GetToken()), &errorOutput
		if err := command.Run(); err != nil {
			gate.Status, gate.Measured = report.StatusFailed, cmp.Or(strings.TrimSpace(errorOutput.String()), err.Error())
			gate.Value++
		}
	}
	r.addGate(gate)
}
