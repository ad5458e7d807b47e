package watch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// drawChanges returns the hashes of a shard's changes. That of sequence s is at index s - 1.
func drawChanges(random *rand.Rand, count int) (hashes []shortHash) {
	for range count {
		hashes = append(hashes, shortHash(random.IntN(2*count)))
	}
	return hashes
}

// A relay selects for the position of the poll, and the node for its own, which other answers may have moved.
func TestCompleteListHasEveryFollowedChange(t *testing.T) {
	random, formCounts := rand.New(rand.NewPCG(1, 1)), map[wire.ListForm]int{}
	for range 20_000 {
		all := drawChanges(random, 1+random.IntN(300))
		drawPosition := func() wire.ChangePosition {
			return wire.ChangePosition{Generation: uint64(min(2, random.IntN(20))), Sequence: uint64(random.IntN(len(all) + 3))}
		}
		result := shardResult{changes: &wire.ChangedKeys{Position: wire.ChangePosition{Generation: 2, Sequence: uint64(len(all))}}}
		for _, hash := range all[random.IntN(len(all)):] {
			result.changes.Hashes = appendHash(result.changes.Hashes, hash)
		}
		followed, polled, own := drawChanges(random, 20), wire.PolledShard{Position: drawPosition(), KeyCount: 20}, drawPosition()
		for _, hash := range followed[:20*random.IntN(2)] {
			polled.Filter = appendHash(polled.Filter, hash)
		}
		selected := result.selectChanges(&polled)
		encoded, isComplete := selectHashes(&selected, own)
		if !isComplete || selected.Form == wire.ListWithheld {
			continue
		}
		formCounts[selected.Form]++
		listed, changed := decodeHashes(encoded), all[min(int(own.Sequence), len(all)):]
		isMissing := func(hash shortHash) bool { return slices.Contains(changed, hash) && !slices.Contains(listed, hash) }
		if own.Generation != 2 || slices.ContainsFunc(followed, isMissing) || selected.Form == wire.ListLast && !slices.Equal(listed, changed) {
			t.Fatalf("a node at %+v takes %+v for complete, but %v have changed", own, selected, changed)
		}
	}
	if formCounts[wire.ListLast] < 100 || formCounts[wire.ListFiltered] < 100 {
		t.Errorf("too few complete lists of some form: %v", formCounts)
	}
}

func TestHistoryAgreesWithAllChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	all, now := drawChanges(random, 20_000), time.Second
	var history changeHistory
	history.restart(0)
	for end := 0; end < len(all); now += pollInterval {
		start := end
		end = min(len(all), start+1+random.IntN(1<<random.IntN(11)))
		history.appendHashes(now, uint64(start), all[start:end])
		oldest := int(history.spans[0].afterSequence)
		if len(history.spans) > maxSpanCount || end-oldest > maxSpanCount*maxSpanSize || oldest > start {
			t.Fatalf("%d spans have the changes from %d to %d", len(history.spans), oldest, end)
		}
		for range 200 {
			sequence := max(0, oldest-2+random.IntN(end-oldest+4))
			hash := all[min(max(0, sequence-1+random.IntN(3)), len(all)-1)]
			expected := sequence >= oldest && !slices.Contains(all[min(sequence, end):end], hash)
			if history.isUnchanged(hash, uint64(sequence)) != expected {
				t.Fatalf("isUnchanged(%d, %d) is not %v with the changes from %d to %d", hash, sequence, expected, oldest, end)
			}
		}
	}
}

func TestClaimHoldsOnlyForWhatItWasMadeFor(t *testing.T) {
	position := wire.ChangePosition{Generation: 3, Sequence: 1000}
	shard := &followedShard{proof: proof{at: time.Second, position: position}}
	shard.history.restart(0)
	otherGeneration := *shard
	otherGeneration.proof.position.Generation++
	codec, otherCluster := &resumeCodec{clusterSeed: 1}, &resumeCodec{clusterSeed: 2}
	encoded := codec.encodeClaims([]subscription{{key: &followedKey{shard: shard}, keyHash: 5, version: 7}})
	takeClaim := func(codec *resumeCodec, claims []byte, shard *followedShard, key wire.KeyHash, version wire.Version) bool {
		return codec.takeClaim(&claims, shard, key, version)
	}
	if !takeClaim(codec, encoded, shard, 5, 7) {
		t.Error("the claim does not hold")
	}
	if takeClaim(codec, encoded, shard, 6, 7) || takeClaim(codec, encoded, shard, 5, 6) || takeClaim(codec, encoded, nil, 5, 7) ||
		takeClaim(codec, encoded, &otherGeneration, 5, 7) || takeClaim(otherCluster, encoded, shard, 5, 7) {
		t.Error("the claim holds for another key, version, generation or cluster")
	}
	for index := range encoded {
		damaged := slices.Clone(encoded)
		if damaged[index]++; takeClaim(codec, damaged, shard, 5, 7) || takeClaim(codec, encoded[:index], shard, 5, 7) {
			t.Errorf("the claim holds with a wrong or missing byte %d", index)
		}
	}
}

func TestConsecutiveSlotsVisitEveryNodeOnce(t *testing.T) {
	for _, size := range []uint64{16, 100, 4096} {
		for secret := range uint64(20) {
			isVisited := map[uint64]bool{}
			for slot := range size {
				isVisited[permuteSlot(rand.NewPCG(secret, 0), 1<<40+slot, size)] = true
			}
			if len(isVisited) != int(size) {
				t.Fatalf("secret %d visits %d of %d nodes", secret, len(isVisited), size)
			}
		}
	}
}
