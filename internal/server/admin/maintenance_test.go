package admin

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func planRequests(t *testing.T, settings wire.Settings, requests ...adminapi.MaintenanceRequest) wire.Settings {
	t.Helper()
	for index, request := range requests {
		var err error
		if settings, err = planMaintenance(settings, request, testTime.Add(time.Duration(index)*time.Second), wire.Version(index+1)); err != nil {
			t.Fatal(err)
		}
	}
	return settings
}

func TestRequestReplacesFutureCutoffsAndIgnoresAnEarlierOne(t *testing.T) {
	future, expected := testTime.Add(time.Hour), testTime.Add(wire.CutoffMargin)
	settings := planRequests(t, wire.Settings{RotateBefore: future, RelocateBefore: future, RelayoutCutoff: future},
		adminapi.MaintenanceRequest{Relocate: true, Cutoff: testTime.Add(-time.Minute).ToTime()})
	if settings.RotateBefore != expected || settings.RelocateBefore != expected || settings.RelayoutCutoff != expected {
		t.Errorf("got %+v, expected every cutoff at %d", settings, expected)
	}
	if _, err := planMaintenance(settings, adminapi.MaintenanceRequest{Relocate: true, Cutoff: future.ToTime()}, testTime, 2); err == nil {
		t.Error("planMaintenance accepted a cutoff in the future")
	}
}

func TestPrefixRequestKeepsTheRelayoutAndPrecedesItsPrefixes(t *testing.T) {
	settings := planRequests(t, wire.Settings{},
		adminapi.MaintenanceRequest{Relocate: true, FirstPrefixes: []string{"a/", "b/"}}, adminapi.MaintenanceRequest{Relocate: true, Prefix: "b/"})
	if settings.RelayoutVersion != 1 || settings.PrefixVersion != 2 || !slices.Equal(settings.FirstPrefixes.GetPrefixes(), []string{"b/", "a/"}) {
		t.Errorf("got %+v, expected the relayout of version 1, and the prefix b/ of version 2 before a/", settings)
	}
}

func TestSettingsKeepTheNewestRecordedCutoffs(t *testing.T) {
	const requestCount = 20
	settings := describeSettings(planRequests(t, wire.Settings{}, slices.Repeat([]adminapi.MaintenanceRequest{{Relocate: true}}, requestCount)...))
	var expected []time.Time
	for index := range len(wire.Settings{}.EarlierCutoffs) + 1 {
		expected = append(expected, testTime.Add(time.Duration(requestCount-1-index)*time.Second+wire.CutoffMargin).ToTime())
	}
	if actual := append([]time.Time{settings.RelayoutCutoff}, settings.EarlierCutoffs...); !slices.EqualFunc(actual, expected, time.Time.Equal) {
		t.Errorf("got the cutoffs %v, expected %v", actual, expected)
	}
}
