package pstore

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// pageFetchThreshold is the number of remote lookups in one page after which the whole page is cached.
const pageFetchThreshold = 3

// orderHolders returns this node first if it is a holder, and suspected holders last.
func (s *Store) orderHolders(reference *wire.Reference) []wire.NodeID {
	holders, random := slices.DeleteFunc(reference.Holders.GetNodes(), s.directory.Catalog.Roster.IsRemoved), s.endpoint.Random
	swap := func(first, second int) { holders[first], holders[second] = holders[second], holders[first] }
	if nearCount := s.endpoint.RoundTrip.MoveNearFirst(holders); nearCount < len(holders) {
		// A site has only one or two of the roots, which an insider can compute. A hedge to a distant one is slow.
		random.Shuffle(nearCount, swap)
		random.Shuffle(len(holders)-nearCount, func(first, second int) { swap(nearCount+first, nearCount+second) })
	} else if len(holders) > 0 && !slices.Contains(holders, s.endpoint.Self) {
		// The first four holders are the roots, which share the load. The others follow by the size of their region.
		swap(0, random.IntN(min(4, len(holders))))
	}
	if local := slices.Index(holders, s.endpoint.Self); local >= 0 {
		swap(0, local)
	}
	return s.endpoint.OrderCandidates(holders, 0)
}

// escalate sends request to one holder at a time, and hedges in the order of orderHolders.
// accept verifies a reply. It also receives the holders that reported a missing copy. fail runs
// at the deadline, or as soon as every holder lacks its copy.
func (s *Store) escalate(operation Operation, reference *wire.Reference, request wire.Value, replySize int,
	accept func(from wire.NodeID, reply wire.Value, lacking []wire.NodeID) bool, fail func(),
) {
	holders := s.orderHolders(reference)
	if len(holders) == 0 {
		fail()
		return
	}
	var lacking []wire.NodeID
	race := &rpc.Race{Class: operation.Class, Latency: &s.endpoint.RoundTrip.Excess, Deadline: operation.Deadline, OnTimeout: fail, Trace: operation.Trace}
	askHolder := func(holder wire.NodeID) {
		race.Call(holder, request, func(reply wire.Value) {
			if accept(holder, reply, lacking) {
				race.Finish()
				return
			}
			if refusal, isRefusal := reply.(*wire.Refusal); isRefusal && refusal.Reason == wire.RefusalMissingCopy && !slices.Contains(lacking, holder) {
				lacking = append(lacking, holder)
			}
			if len(lacking) < len(holders) {
				race.Retry()
				return
			}
			race.Finish()
			fail()
		})
	}
	nextIndex := 0
	race.RunRound = func(round int) {
		for range getRoundSize(round, holders) {
			askHolder(holders[nextIndex%len(holders)])
			nextIndex++
		}
	}
	if isLargeTransfer(replySize, race.Latency) {
		var search *rpc.Race
		race.Latency, race.Delay, race.GetTransferTime = nil, s.putLatency.GetTimeout(), s.inbound.getDrainTime
		race.RunRound = func(round int) {
			if search.IsRunning() {
				return
			}
			clock := s.endpoint.Clock
			searchStartedAt := clock.Now()
			search = s.findResponsiveHolder(operation, holders, nextIndex, func(index int) {
				race.RestartRound()
				if nextIndex = index + 1; round == 0 {
					askHolder(holders[index])
					return
				}
				// The ping may have queued behind an earlier transfer that is about to end, so a hedge waits as long again.
				clock.RunAfter(clock.Now()-searchStartedAt, func() {
					if race.IsRunning() {
						askHolder(holders[index])
					}
				})
			})
		}
	}
	s.endpoint.StartRace(race)
}

// getRoundSize returns 2 from the third round on, because a second unresponsive holder suggests that the near regions are blocked.
func getRoundSize(round int, holders []wire.NodeID) int { return min(max(1, round), 2, len(holders)) }

// fetch is the transfer that concurrent gets of one object share. It has the deadline of the first.
type fetch struct {
	deadline time.Duration
	waiters  []func([]byte, error)
}

// joinFetch keeps the deadline of operation, whether that is before or after the deadline of shared.
func (s *Store) joinFetch(shared *fetch, operation Operation, reference *wire.Reference, done func([]byte, error)) {
	clock, isExpired := s.endpoint.Clock, false
	timer := clock.RunAfter(operation.Deadline-clock.Now(), func() {
		isExpired = true
		done(nil, api.ErrUnavailable)
	})
	shared.waiters = append(shared.waiters, func(data []byte, err error) {
		switch timer.Stop(); {
		case isExpired:
		case err != nil && clock.Now() >= shared.deadline:
			s.Get(operation, reference, done)
		default:
			done(data, err)
		}
	})
}

// Get returns the verified bytes of an object, which the caller must not modify. Concurrent gets of one
// object share a fetch. Only reads fill the cache. A holder that has lost its copy is sent a new one.
func (s *Store) Get(operation Operation, reference *wire.Reference, done func([]byte, error)) {
	seed := reference.Seed
	if data := s.cache.getObject(seed); data != nil {
		done(data, nil)
		return
	}
	if shared := s.fetches[seed]; shared != nil {
		s.joinFetch(shared, operation, reference, done)
		return
	}
	s.fetches[seed] = &fetch{deadline: operation.Deadline, waiters: []func([]byte, error){done}}
	s.inbound.byteCount += int(reference.Size)
	completeFetch := func(data []byte, err error) {
		waiters := s.fetches[seed].waiters
		delete(s.fetches, seed)
		s.inbound.byteCount -= int(reference.Size)
		for _, waiter := range waiters {
			waiter(data, err)
		}
	}
	request := &wire.GetRequest{Object: getObjectID(operation.Shard, reference), Digest: reference.Digest}
	s.escalate(operation, reference, request, int(reference.Size), func(from wire.NodeID, reply wire.Value, lacking []wire.NodeID) bool {
		copied, isCopy := reply.(*wire.GetReply)
		if !isCopy || from != s.endpoint.Self && !hasDigest(copied.Data, reference.Digest) {
			return false
		}
		for _, holder := range lacking {
			s.endpoint.Notify(holder, wire.ClassMaintenance, &wire.PutRequest{Object: request.Object, Data: copied.Data})
		}
		if operation.Class == wire.ClassRead {
			s.cache.addEntry(seed, &cacheEntry{data: copied.Data})
		}
		operation.Trace.ChargeReply(wire.WaitValue, wire.WaitValue)
		completeFetch(copied.Data, nil)
		return true
	}, func() { completeFetch(nil, api.ErrUnavailable) })
}

// NeedsFetch reports whether Get would ask a holder: the object is neither cached nor being fetched.
func (s *Store) NeedsFetch(reference *wire.Reference) bool {
	return s.fetches[reference.Seed] == nil && s.cache.getObject(reference.Seed) == nil
}

// RestoreCopy makes sure that this node, which reference lists as a holder, has an intact, synced copy.
func (s *Store) RestoreCopy(operation Operation, reference *wire.Reference, done func(isRestored bool)) {
	key := getDiskKey(getObjectID(operation.Shard, reference))
	s.endpoint.Disk.Read(key, func(data []byte, err error) {
		if err == nil && hasDigest(data, reference.Digest) {
			done(true)
			return
		}
		// Asking this node first would make every fetch a retry, which the repeat budget limits.
		remote := *reference
		remote.Holders = wire.NewHolders(slices.DeleteFunc(reference.Holders.GetNodes(), func(holder wire.NodeID) bool { return holder == s.endpoint.Self }))
		s.Get(operation, &remote, func(data []byte, err error) {
			if err != nil || s.endpoint.Disk.IsOverloaded() {
				done(false)
			} else {
				s.endpoint.Disk.Write([]env.Mutation{{Key: key, Value: data}}, func() { done(true) })
			}
		})
	})
}

// FindRecord returns the record of key in the page of row. Its version is zero if the page has none.
func (s *Store) FindRecord(operation Operation, row *wire.Page, key string, done func(wire.Record, error)) {
	if row.RecordCount == 0 {
		done(wire.Record{}, nil)
		return
	}
	reference := &row.Object
	searchPage := func(data []byte, err error) {
		var record wire.Record
		if err == nil {
			record, err = page.Data(data).FindRecord(key)
		}
		done(applySubstitutes(record, row.Substitutes), err)
	}
	if data := s.cache.getObject(reference.Seed); data != nil {
		searchPage(data, nil)
		return
	}
	recordSeed := deriveRecordSeed(reference.Seed, key)
	if data := s.cache.getObject(recordSeed); data != nil {
		var record wire.Record
		err := wire.DecodeValue(data, &record)
		done(applySubstitutes(record, row.Substitutes), err)
		return
	}
	// The page arrives in many fragments, so the lookup that starts its fetch does not wait for it. Later ones do, because
	// a flood of one page would otherwise overload its roots before they have sent it.
	switch lookupCount, isFetching := s.cache.countLookup(reference.Seed), s.fetches[reference.Seed] != nil; {
	case isFetching && lookupCount > pageFetchThreshold:
		s.Get(operation, reference, func(data []byte, err error) {
			operation.Trace.ChargeRemainder(wire.WaitPage)
			searchPage(data, err)
		})
		return
	case !isFetching && lookupCount%pageFetchThreshold == 0 && s.mayFetchPage(reference, lookupCount):
		untraced := operation
		untraced.Trace = nil
		s.Get(untraced, reference, func([]byte, error) {})
	}
	request := &wire.LookupRequest{Page: wire.GetRequest{Object: getObjectID(operation.Shard, reference), Digest: reference.Digest}, Key: key}
	s.escalate(operation, reference, request, 0, func(_ wire.NodeID, reply wire.Value, _ []wire.NodeID) bool {
		found, isFound := reply.(*wire.LookupReply)
		if isFound {
			operation.Trace.ChargeReply(wire.WaitPage, wire.WaitPage)
			s.cache.addEntry(recordSeed, &cacheEntry{data: wire.AppendValue(nil, &found.Record)})
			done(applySubstitutes(found.Record, row.Substitutes), nil)
		}
		return isFound
	}, func() { done(wire.Record{}, api.ErrUnavailable) })
}

// mayFetchPage reports whether to fetch a page after lookupCount lookups. While round trips wait in queues, those must
// have been as many as the datagrams of the page, because most pages save fewer datagrams than they cost.
func (s *Store) mayFetchPage(reference *wire.Reference, lookupCount int) bool {
	return s.endpoint.GetQueueDelay() <= rpc.MaxBulkQueueDelay || lookupCount >= env.GetFragmentCount(int(reference.Size))
}

// deriveRecordSeed returns the cache key of the result of a lookup. A page is immutable, so that result never changes.
// Caching it keeps one popular key from causing the fetch of its whole page.
func deriveRecordSeed(pageSeed wire.Seed, key string) wire.Seed {
	digest := sha256.Sum256(append(pageSeed[:], key...))
	return wire.Seed(digest[:])
}

// LoadView returns the live records of a view in key order, and the values in its pages that they replace.
func (s *Store) LoadView(operation Operation, view *wire.View, done func(records []wire.Record, replaced []*wire.Reference, err error)) {
	var paged []wire.Record
	rpc.RunParallel(len(view.Pages), 1, func(pageIndex int, done func(error)) {
		page := &view.Pages[pageIndex]
		if page.RecordCount == 0 {
			done(nil)
			return
		}
		s.Get(operation, &page.Object, func(data []byte, err error) {
			if err == nil {
				var records []wire.Record
				records, err = decodePage(data, page.Substitutes)
				paged = append(paged, records...)
			}
			done(err)
		})
	}, func(err error) {
		records, replaced := page.MergeRecords(paged, view.Records)
		done(records, replaced, err)
	})
}

// applySubstitutes modifies the reference of a record that was just decoded from a page.
func applySubstitutes(record wire.Record, substitutes wire.Substitutes) wire.Record {
	if record.Value != nil {
		record.Value.Holders = substitutes.Apply(record.Value.Holders)
	}
	return record
}

func decodePage(data []byte, substitutes wire.Substitutes) ([]wire.Record, error) {
	records, err := page.Data(data).DecodeRecords()
	for _, record := range records {
		applySubstitutes(record, substitutes)
	}
	return records, err
}
