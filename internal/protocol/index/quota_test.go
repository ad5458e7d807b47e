package index

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func setToken(command *wire.Command, token wire.TokenTag) *wire.Command {
	command.Token = token
	return command
}

func TestOneTokenCannotFillShard(t *testing.T) {
	for name, newCommand := range map[string]func(number int) *wire.Command{
		"long keys": func(number int) *wire.Command { return newWriteCommand(1, fmt.Sprintf("%01024d", number), 0) },
		"imports and their cancellations": func(number int) *wire.Command {
			var id wire.WriteID
			if binary.BigEndian.PutUint64(id[:], uint64(number)); number%1000 != 0 {
				return &wire.Command{Body: &wire.Cancel{ID: id}}
			}
			return &wire.Command{Body: &wire.Swap{OldSeeds: []wire.Seed{{}}, NewPages: []wire.Page{{}}, ImportedKeys: []wire.KeyHash{1}, ImportID: id}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			state := newState(&wire.State{Pages: []wire.Page{{}}})
			for number := 0; applyCommand(state, setToken(newCommand(number), 1)).Status != wire.StatusFull; {
				number++
			}
			state = reloadState(t, state)
			requireStatus(t, state, setToken(newCommand(2_000_000), 1), wire.StatusFull)
			requireStatus(t, state, setToken(newCommand(0), 1), wire.StatusApplied)
			for number := range 10_000 {
				requireStatus(t, state, setToken(newWriteCommand(1, fmt.Sprint(number), 100), 2), wire.StatusApplied)
			}
		})
	}
}

// Items expire after a fixed time. Greedy tokens take all that they get, before one of many others adds an item.
func TestGreedyTokensLeaveRoomWhileItemsExpire(t *testing.T) {
	const limit, lifetime, otherTokenCount = 20_000, 1000, 100
	for _, greedyCount := range []int{1, 3} {
		var q quota
		usage, addedCounts := 0, make([]int, lifetime)
		for step := range 50 * lifetime {
			addedCount := &addedCounts[step%lifetime]
			usage, *addedCount = usage-*addedCount, 0
			addItem := func(token int) bool {
				hasRoom := q.hasRoom(wire.TokenTag(token), usage, limit)
				if hasRoom {
					q, usage, *addedCount = q.addCharge(wire.TokenTag(token), usage, usage+1, limit), usage+1, *addedCount+1
				}
				return hasRoom
			}
			for attempt := range 30 {
				addItem(1 + attempt%greedyCount)
			}
			if !addItem(10+step%otherTokenCount) || usage > limit*95/100 || len(q) > maxChargeCount {
				t.Fatalf("%d greedy tokens, step %d: another token was refused, or the usage is %d with the charges %v", greedyCount, step, usage, q)
			}
		}
	}
}
