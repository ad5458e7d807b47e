package bench

import (
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// resolveHeads gives each successful head the value of its version, so that it is checked like a get.
//
// A version that no saved put and no get reported may belong to a put whose outcome is unknown. Such a head
// becomes an error, which constrains nothing, and is counted in the result. If the key has no such put, the
// head keeps the value zero, which the check reports as invented.
func resolveHeads(operations []history.Operation) (uncheckedCount int) {
	type keyVersion struct {
		key     history.KeyIndex
		version wire.Version
	}
	var heads []*history.Operation
	for index := range operations {
		if operation := &operations[index]; operation.Outcome == history.OutcomeOK && operation.Value == 0 {
			heads = append(heads, operation)
		}
	}
	if len(heads) == 0 {
		return 0
	}
	values, hasUnknownPut := map[keyVersion]history.ValueID{}, map[history.KeyIndex]bool{}
	for _, operation := range operations {
		if operation.Kind == history.KindPut && operation.Outcome == history.OutcomeUnknown {
			hasUnknownPut[operation.Key] = true
		} else if operation.Value != 0 && operation.Version != 0 {
			values[keyVersion{operation.Key, operation.Version}] = operation.Value
		}
	}
	for _, head := range heads {
		if head.Value = values[keyVersion{head.Key, head.Version}]; head.Value == 0 && hasUnknownPut[head.Key] {
			head.Outcome, head.Version = history.OutcomeError, 0
			uncheckedCount++
		}
	}
	return uncheckedCount
}
