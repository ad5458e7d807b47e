package wire

import "testing"

func TestRelocationGoalComparesTimesOnlyUntilTheGroupHasRotated(t *testing.T) {
	relayout := Settings{RotationVersion: 5, RelocationVersion: 5, RelayoutVersion: 5, RelayoutCutoff: 100, RelocateBefore: 100}
	prefix := relayout
	prefix.RotationVersion, prefix.RelocationVersion, prefix.PrefixVersion, prefix.RelocateBefore, prefix.RelocatePrefix = 6, 6, 6, 200, "a/"
	afterRelayout := DrawOrder{}.AddRequests(relayout, 8)
	for name, test := range map[string]struct {
		settings Settings
		order    DrawOrder
		expected RelocationGoal
	}{
		"no request":                    {},
		"relayout before rotation":      {relayout, DrawOrder{}, RelocationGoal{AllKeys: PlacementLimit{9, 100}}},
		"relayout after rotation":       {relayout, afterRelayout, RelocationGoal{AllKeys: PlacementLimit{Epoch: 8}}},
		"prefix before rotation":        {prefix, afterRelayout, RelocationGoal{PlacementLimit{Epoch: 8}, PlacementLimit{9, 200}, "a/"}},
		"prefix after rotation":         {prefix, afterRelayout.AddRequests(prefix, 9), RelocationGoal{PlacementLimit{Epoch: 8}, PlacementLimit{Epoch: 9}, "a/"}},
		"old request without a version": {Settings{RelocateBefore: 100}, DrawOrder{}, RelocationGoal{PrefixKeys: PlacementLimit{Time: 100}}},
		// Format version 6 stored the version of a clock step in the field PrefixVersion.
		"old request before a clock step": {
			Settings{RelocateBefore: 100, RelocationVersion: 4, RotationVersion: 5, PrefixVersion: 5}, DrawOrder{RotationVersion: 5, PrefixEpoch: 8},
			RelocationGoal{PrefixKeys: PlacementLimit{Time: 100}},
		},
	} {
		descriptor := Descriptor{Group: GroupAddress{Epoch: 9}, Order: test.order}
		if actual := descriptor.GetRelocationGoal(test.settings); actual != test.expected {
			t.Errorf("%s: got %+v, expected %+v", name, actual, test.expected)
		}
	}
}
