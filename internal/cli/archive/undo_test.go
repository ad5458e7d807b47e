package archive

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (a *testArchive) requireUndo(options UndoOptions, isComplete bool, expected map[string]UndoOutcome) UndoResult {
	a.t.Helper()
	result, outcomes, err := a.runUndo(options, false)
	if err != nil || !maps.Equal(outcomes, expected) || result.IsComplete() != isComplete {
		a.t.Fatalf("expected %v and completeness %t, got %v, %+v and error %v", expected, isComplete, outcomes, result, err)
	}
	return result
}

func (a *testArchive) requireValues(expected map[string]string) {
	a.t.Helper()
	actual := a.getValues()
	if delete(actual, "written-in-gap"); !maps.Equal(actual, expected) {
		a.t.Fatalf("expected %.40q, got %.40q", expected, actual)
	}
}

// After an undo, the cluster must be as if the thief had not written since the given time.
func TestUndoEqualsHistoryWithoutThief(t *testing.T) {
	for seed := range uint64(20) {
		runArchiveTest(t, func(t *testing.T, a *testArchive) {
			random := rand.New(rand.NewPCG(seed, 1))
			writeKeys := func() {
				for range random.IntN(15) {
					a.writeRandomKey(random, []string{thief, thief, newsroom}[random.IntN(3)])
				}
			}
			a.options.BaseInterval = 3 * time.Second
			writeKeys()
			a.startFollowing()
			options := UndoOptions{Prefix: []string{"", "a"}[seed%2], batchSize: 1 + random.IntN(len(testKeys))}
			for step := range 6 {
				if a.waitForFollower(); step == int(seed%5) {
					options.Since = time.Now()
				}
				if step == 5 && seed%3 == 0 {
					a.stopFollowing()
				}
				writeKeys()
			}
			expected, initial := valueMap{}, a.getValues()
			for _, change := range a.log {
				if change.TokenID != thief || change.Time.Before(options.Since) || options.Prefix != "" && change.Key[0] != 'a' {
					if expected[change.Key] = string(change.Value); change.IsDeleted {
						delete(expected, change.Key)
					}
				}
			}
			_, planned, err := a.runUndo(options, true)
			requireNoError(t, err)
			a.requireValues(initial)
			_, outcomes, err := a.runUndo(options, false)
			if a.requireValues(expected); err != nil || !maps.Equal(outcomes, planned) {
				t.Fatalf("seed %d: the dry run had %v, and the undo %v and error %v", seed, planned, outcomes, err)
			}
			changeCount := len(a.log)
			if _, _, err := a.runUndo(options, false); err != nil || len(a.log) != changeCount {
				t.Fatalf("seed %d: the repetition wrote %v, with error %v", seed, a.log[changeCount:], err)
			}
		})
	}
}

func TestUndoReportsEachOutcome(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		for _, key := range []string{"overwritten", "deleted", "corrected", "between", "deleted twice", "copied", "merged"} {
			a.write(newsroom, key, "original")
		}
		a.startFollowing()
		since := time.Now()
		for _, write := range [][3]string{
			{thief, "overwritten", "forged"}, {thief, "overwritten", absent}, {thief, "overwritten", "forged again"},
			{thief, "deleted", absent}, {thief, "created", "forged"}, {thief, "temporary", "forged"}, {thief, "temporary", absent},
			{thief, "corrected", "forged"}, {newsroom, "corrected", "correction"},
			{thief, "between", "forged"}, {newsroom, "between", "correction"}, {thief, "between", "forged"},
			{thief, "deleted twice", absent}, {newsroom, "deleted twice", absent},
			{thief, "copied", "forged"}, {thief, "copied", "forged again"}, {operator, "copied", "forged"},
		} {
			a.write(write[0], write[1], write[2])
		}
		a.addChange(Change{Key: "merged", TokenID: newsroom, IsOverwritten: true})
		a.write(thief, "merged", "forged")
		result := a.requireUndo(UndoOptions{Since: since}, false, map[string]UndoOutcome{
			"overwritten": OutcomeRestored, "deleted": OutcomeRecreated, "created": OutcomeDeleted, "temporary": OutcomeUnchanged, "corrected": OutcomeLaterWrite,
			"between": OutcomeLaterWrite, "deleted twice": OutcomeSuperseded, "copied": OutcomeLaterWrite, "merged": OutcomeUnknownValue,
		})
		a.requireValues(valueMap{"overwritten": "original", "deleted": "original", "corrected": "correction", "between": "correction", "copied": "forged", "merged": "forged"})
		if result.ChangeCounts[thief] != 14 || !slices.Equal(result.ValidTokenIDs, []string{thief}) {
			t.Errorf("got %+v", result)
		}
		_, _, err := a.runUndo(UndoOptions{Since: since, TokenIDs: []string{"0123456789abcdef"}}, false)
		requireError(t, err, "0123456789abcdef is unknown")
		_, _, err = a.runUndo(UndoOptions{Since: time.Now().Add(time.Hour)}, false)
		requireError(t, err, "is in the future")
	})
}

func TestUndoDoesNotTakeThiefsValueFromBase(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		var keys [4]string
		for _, key := range testKeys {
			keys[testSharding.GetShard(key)] = key
		}
		scannedKey, unscannedKey := keys[1], keys[3]
		a.write(newsroom, scannedKey, "original")
		a.write(newsroom, unscannedKey, "original")
		a.beforeShardScan = func(shard int) error {
			switch shard {
			case 2:
				a.write(thief, scannedKey, "forged")
				a.write(thief, unscannedKey, "forged")
				a.write(thief, unscannedKey, "forged again")
			case 3:
				a.write(thief, unscannedKey, "in base")
			}
			return nil
		}
		since := time.Now()
		a.startFollowing()
		a.write(thief, unscannedKey, "after base")
		a.requireUndo(UndoOptions{Since: since}, false, map[string]UndoOutcome{scannedKey: OutcomeRestored, unscannedKey: OutcomeUnknownValue})
		a.requireValues(valueMap{scannedKey: "original", unscannedKey: "after base"})
	})
}

func TestUndoAcrossGapKeepsUnseenChanges(t *testing.T) {
	for _, hasFollowerResumed := range []bool{false, true} {
		runArchiveTest(t, func(t *testing.T, a *testArchive) {
			keys := []string{"untouched", "corrected", "forged twice", "corrected and forged", "deleted", "deleted and forged"}
			for _, key := range keys {
				a.write(newsroom, key, "original")
			}
			startedAt := time.Now()
			a.startFollowing()
			since := time.Now()
			for _, key := range keys {
				a.write(thief, key, "forged")
			}
			a.write(thief, "deleted", absent)
			a.write(thief, "deleted and forged", absent)
			a.causeGap(func() {
				a.write(newsroom, "corrected", "correction")
				a.write(newsroom, "corrected and forged", "correction")
				a.write(newsroom, "deleted", absent)
			})
			outcomes := map[string]UndoOutcome{
				"untouched": OutcomeRestored, "corrected": OutcomeConflict, "forged twice": OutcomeRestored, "corrected and forged": OutcomeConflict, "deleted": OutcomeGap,
				"deleted and forged": OutcomeGap,
			}
			values := valueMap{"untouched": "original", "corrected": "correction", "forged twice": "original", "corrected and forged": "correction"}
			if hasFollowerResumed {
				a.startFollowing()
				a.write(thief, "forged twice", "forged again")
				a.write(thief, "corrected and forged", "forged again")
				a.write(thief, "deleted and forged", "forged again")
				outcomes["corrected and forged"], values["deleted and forged"] = OutcomeLaterWrite, "forged again"
			}
			if result := a.requireUndo(UndoOptions{Since: since}, false, outcomes); len(result.Gaps) != 1 {
				t.Errorf("expected one gap, got %v", result.Gaps)
			}
			a.requireValues(values)
			if result, _, err := a.runUndo(UndoOptions{Since: startedAt.Add(-time.Second)}, true); err != nil || len(result.Gaps) != 2 {
				t.Errorf("expected the initial gap too, got %v and error %v", result.Gaps, err)
			}
			a.applyLocked(func() { a.tokens[0].CreatedAt = wire.NewTimestamp(since) })
			if result, _, err := a.runUndo(UndoOptions{Since: since.Add(-time.Hour)}, true); err != nil || len(result.Gaps) != 1 {
				t.Errorf("expected no gap from before the token's creation, got %v and error %v", result.Gaps, err)
			}
		})
	}
}

func TestUndoSelectsDescendantsOfRevokedToken(t *testing.T) {
	const (
		first, child, grandchild             = "4444444444444444", "5555555555555555", "6666666666666666"
		replacement, operatorChild, unlisted = "7777777777777777", "8888888888888888", "9999999999999999"
	)
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		tokens := []wire.Token{
			newToken(operator, wire.AllRoles, first, thief), newToken(replacement, wire.AllRoles, first), newToken(operatorChild, wire.RoleWrite, first, thief, operator),
			newToken(first, wire.AllRoles), newToken(newsroom, wire.RoleWrite, first),
			newToken(thief, wire.AllRoles, first), newToken(child, wire.AllRoles, first, thief), newToken(grandchild, wire.RoleWrite, first, thief, child),
		}
		tokens[1].EarlierIDs, a.tokens = thief, tokens[:1]
		a.startFollowing()
		since := time.Now()
		a.applyLocked(func() { a.tokens = tokens })
		for _, id := range []string{operator, replacement, operatorChild, first, newsroom, thief, child, grandchild, unlisted} {
			a.write(id, id, "value")
		}
		a.waitForFollower()
		a.applyLocked(func() { a.tokens = tokens[:1] })
		a.requireUndo(UndoOptions{Since: since, TokenIDs: []string{first}, KeepsCreated: true}, false, map[string]UndoOutcome{first: OutcomeDeleted})
		a.requireUndo(UndoOptions{Since: since, KeepsCreated: true}, false, map[string]UndoOutcome{thief: OutcomeDeleted, replacement: OutcomeDeleted})
		result := a.requireUndo(UndoOptions{Since: since}, false, map[string]UndoOutcome{
			thief: OutcomeUnchanged, replacement: OutcomeUnchanged, child: OutcomeDeleted, grandchild: OutcomeDeleted,
		})
		if !slices.Equal(result.UntracedTokenIDs, []string{unlisted}) || len(result.ValidTokenIDs) > 0 {
			t.Errorf("got %+v", result)
		}
	})
}

// The keys span several chunks of the base, and several concurrent ranges of a lookup.
func TestUndoOfManyKeys(t *testing.T) {
	// Pebble pools channels for an index of several blocks, and synctest forbids those of another bubble. Two collections empty a pool.
	runtime.GC()
	runtime.GC()
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		const keyCount = 4*minKeysPerRange + 1
		for index := range keyCount {
			a.write(newsroom, strconv.Itoa(index), strings.Repeat(strconv.Itoa(index), 100))
		}
		a.startFollowing()
		since, expected, outcomes := time.Now(), a.getValues(), map[string]UndoOutcome{}
		for key := range expected {
			a.write(thief, key, "forged")
			outcomes[key] = OutcomeRestored
		}
		a.requireState(since, "1", expected)
		a.requireUndo(UndoOptions{Since: since}, true, outcomes)
		a.requireValues(expected)
		// Each key has the hashes of its forged change and of its forged state.
		if hashes, err := loadUndoRecords(a.directory); err != nil || len(hashes) != 2*keyCount {
			t.Fatalf("the undo record has %d hashes and the error %v, expected %d hashes", len(hashes), err, 2*keyCount)
		}
	})
}
