package integration

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestRepeatedOffboardingWaitsForItsMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("token create --role admin --holder contractor")
	const commandLine = "offboard --keep-own-token --holder contractor"
	getSettings := func() adminapi.Settings {
		return getAdminDocument[adminapi.Settings](c, c.token, adminapi.SettingsPath)
	}
	// The command fails when it polls the move, as it does at --wait-timeout.
	interruptLastStep := func() adminapi.Settings {
		urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
			if strings.HasPrefix(request.target, adminapi.StatusPath) {
				return http.StatusBadRequest, nil
			}
			return request.sendTo(c, 0)
		})
		c.startCommandAt(urls, c.token, commandLine).requireExit(t, 1, "Step 4 of 4")
		return getSettings()
	}
	first := interruptLastStep()
	if second := interruptLastStep(); second.RelayoutVersion != first.RelayoutVersion {
		t.Fatalf("the repetition replaced the relayout %d with %d", first.RelayoutVersion, second.RelayoutVersion)
	}
	c.runCommand("token create --role metrics --holder monitor")
	third := interruptLastStep()
	if third.RelayoutVersion == first.RelayoutVersion {
		t.Fatal("the repetition kept its cutoff, although the tokens that see the layout have changed")
	}
	requireContains(t, c.runCommand(commandLine), "Nothing is where it was")
	if last := getSettings(); last.RelayoutVersion != third.RelayoutVersion || last.RelayoutJob != "" {
		t.Fatalf("got %+v, expected the relayout %d without a job", last, third.RelayoutVersion)
	}
}
