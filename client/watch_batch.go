package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/tmaxmax/go-sse"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// maxProofAge leaves 100 ms of the promised 3 s for a late timer and for the caller.
	maxProofAge = publicapi.WatchFreshness - 100*time.Millisecond
	// A node's clock may gain one part in clockDriftDivisor on that of the client.
	clockDriftDivisor = 10_000
	// A stream that is still current after stableStreamAge resets the backoff.
	stableStreamAge = 5 * time.Second
	// A stream is replaced once maxLapseCount of its proofs have expired before the next arrived, because the delay of its
	// request shortens all of them. That takes over stableStreamAge.
	maxLapseCount = 4
)

var (
	errStreamEnded   = errors.New("the node has ended the stream")
	errStreamExpired = errors.New("the stream has reached its maximum age")
	errStreamLapses  = errors.New("the stream's proofs keep expiring before the next arrives")
)

// watchBatch follows the keys that fit into one request. It reads one stream at a time, and opens the next only after
// that has ended. A node reads every key after the request has arrived, so no stream starts with an older state than
// the last one delivered. Versions alone could not ensure that, because an absence has none.
type watchBatch struct {
	watch  *Watch
	keys   []*watchedKey
	ctx    context.Context
	cancel context.CancelFunc
	// resume belongs to followKeys.
	resume string
	// watch.mutex guards these. currentUntil is a time of watch.clock.
	currentUntil time.Duration
	lastFailure  error
}

func canAddKey(keys []*watchedKey, name string) bool {
	querySize := publicapi.MaxWatchResumeSize + getMaxQuerySize(name)
	for _, key := range keys {
		querySize += getMaxQuerySize(key.name)
	}
	return fitsInRequest(len(keys)+1, querySize)
}

func startWatchBatch(watch *Watch, keys []*watchedKey, currentUntil time.Duration) *watchBatch {
	batch := &watchBatch{watch: watch, keys: keys, currentUntil: currentUntil, lastFailure: errNoProof}
	batch.ctx, batch.cancel = context.WithCancel(watch.ctx)
	go batch.followKeys()
	return batch
}

func (batch *watchBatch) followKeys() {
	connector := newStreamConnector(batch.watch.client, batch.watch.clock.getTime, batch.recordFailure)
	for delay, rateHalvingCount := time.Duration(0), 0; ; {
		stream := connector.openStream(batch.ctx, batch.buildRequest(), delay)
		if stream == nil {
			return
		}
		stream.rateHalvingCount = rateHalvingCount
		provenAge, err := batch.readStream(stream)
		if rateHalvingCount = min(rateHalvingCount+1, maxRateHalvingCount); stream.hasProof {
			rateHalvingCount = 0
		}
		if provenAge >= stableStreamAge {
			connector.resetBackoff()
		}
		connector.recordFailure(stream.url, &reply{networkError: err})
		if delay = connector.drawReconnectionDelay(); errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, errStreamExpired) {
			// The time of this end was already random.
			delay -= maxReconnectionJitter
		}
	}
}

func (batch *watchBatch) buildRequest() *request {
	batch.watch.mutex.Lock()
	defer batch.watch.mutex.Unlock()
	target := []byte(publicapi.WatchPath + "?")
	for _, key := range batch.keys {
		if key.isAbsent {
			target = appendKeyParameters(target, key.name, 0, true)
		} else {
			target = appendKeyParameters(target, key.name, key.version, key.version != 0)
		}
	}
	if batch.resume != "" && len(batch.resume) <= publicapi.MaxWatchResumeSize {
		target = append(target, "&"+publicapi.WatchResumeParameter+"="+url.QueryEscape(batch.resume)...)
	}
	return &request{method: http.MethodGet, target: string(target)}
}

// bindKeys forgets the versions of any other cluster. It returns the keys for which a new stream must send a change
// before it can be current.
func (batch *watchBatch) bindKeys(clusterID string) (unconfirmed map[*watchedKey]bool) {
	batch.watch.mutex.Lock()
	defer batch.watch.mutex.Unlock()
	unconfirmed = map[*watchedKey]bool{}
	for _, key := range batch.keys {
		if key.clusterID != "" && key.clusterID != clusterID {
			key.version = 0
		}
		if key.clusterID = clusterID; key.version == 0 && !key.isAbsent {
			unconfirmed[key] = true
		}
	}
	return unconfirmed
}

// readStream closes stream. It returns the stream's age at its last proof, and the cause of its end.
func (batch *watchBatch) readStream(stream *watchStream) (provenAge time.Duration, cause error) {
	defer stream.close()
	defer context.AfterFunc(batch.ctx, stream.close)()
	unconfirmed := batch.bindKeys(stream.clusterID)
	for event, err := range sse.Read(stream.body, &sse.ReadConfig{MaxEventSize: maxBatchResultSize}) {
		switch {
		case err != nil:
		case stream.clusterID != batch.watch.client.cluster.getID():
			err = fmt.Errorf("the client has left cluster %s", stream.clusterID)
		case event.Type == publicapi.WatchEventChange:
			err = batch.applyChange([]byte(event.Data), unconfirmed)
		case event.Type == publicapi.WatchEventCurrent && len(unconfirmed) == 0:
			current := publicapi.WatchCurrent{AsOfMillis: math.MinInt32}
			if err = json.Unmarshal([]byte(event.Data), &current); err == nil {
				provenAge, batch.resume = time.Duration(current.AsOfMillis)*time.Millisecond, current.Resume
				err = batch.applyProof(stream, provenAge-provenAge/clockDriftDivisor)
			}
		case event.Type == publicapi.WatchEventEnd:
			err = decodeEnd([]byte(event.Data))
		}
		if err != nil {
			return provenAge, err
		}
	}
	return provenAge, errStreamEnded
}

func decodeEnd(data []byte) error {
	var end publicapi.WatchEnd
	if err := json.Unmarshal(data, &end); err == nil && end.Problem == "" {
		return errStreamExpired
	}
	return fmt.Errorf("%w with the problem %.100q", errStreamEnded, end.Problem)
}

func (batch *watchBatch) applyChange(data []byte, unconfirmed map[*watchedKey]bool) error {
	var result publicapi.BatchResult
	if err := json.Unmarshal(data, &result); err != nil {
		return fmt.Errorf("decode a change: %w", err)
	}
	name, isAbsent := result.GetKey(), result.Problem == publicapi.ErrKeyNotFound.Type
	index := slices.IndexFunc(batch.keys, func(key *watchedKey) bool { return key.name == name })
	hasValue := result.Status == http.StatusOK && result.Version != 0 && result.GetValue() != nil
	if index < 0 || isAbsent == hasValue {
		return fmt.Errorf("unexpected change of key %q with status %d", name, result.Status)
	}
	change := &Change{Key: name, Item: Item{Value: result.GetValue(), Version: result.Version}, IsAbsent: isAbsent}
	batch.watch.mutex.Lock()
	defer batch.watch.mutex.Unlock()
	if err := batch.ctx.Err(); err != nil {
		// The key may belong to a newer batch.
		return err
	}
	if key := batch.keys[index]; batch.watch.applyChange(key, change) {
		delete(unconfirmed, key)
	} else {
		unconfirmed[key] = true
		batch.lastFailure = &outdatedValueError{name, result.Version, key.version}
	}
	return nil
}

// applyProof takes the age of stream before which every acknowledged change has been delivered.
func (batch *watchBatch) applyProof(stream *watchStream, provenAge time.Duration) error {
	watch := batch.watch
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	now := watch.clock.getTime()
	if stream.hasProof && now >= batch.currentUntil {
		stream.lapseCount++
	}
	// A proof from the future shows that the node's clock has gained on this one, which affects every later proof too.
	stream.sentAt, stream.hasProof, stream.rateHalvingCount = min(stream.sentAt, now-provenAge), true, 0
	expiresAt := stream.sentAt + provenAge + maxProofAge
	batch.currentUntil, batch.lastFailure = max(batch.currentUntil, expiresAt), errNoProof
	stream.extendDeadline(expiresAt - now)
	if watch.returnedStatus != StatusCurrent {
		watch.sendWakeup()
	}
	if stream.lapseCount >= maxLapseCount {
		return errStreamLapses
	}
	return nil
}

func (batch *watchBatch) recordFailure(err error) {
	batch.watch.mutex.Lock()
	defer batch.watch.mutex.Unlock()
	// An outdated value is the cause of the timeout that follows it.
	if _, isOutdated := errors.AsType[*outdatedValueError](batch.lastFailure); !isOutdated {
		batch.lastFailure = err
	}
}

type outdatedValueError struct {
	key                   string
	version, knownVersion uint64
}

func (err *outdatedValueError) Error() string {
	return fmt.Sprintf("a node has sent version %d of key %q, which is not newer than the known version %d", err.version, err.key, err.knownVersion)
}
