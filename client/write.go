package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// Outcome says whether a write took effect.
type Outcome string

// The outcomes of a write.
const (
	// OutcomeSaved means that the write is durable and visible.
	OutcomeSaved Outcome = publicapi.OutcomeSaved
	// OutcomeFailed means that the write has not taken effect and never will.
	OutcomeFailed Outcome = publicapi.OutcomeFailed
	// OutcomeUnknown means that the write may or may not take effect. Repeat it with WithWriteID, or Resolve it.
	OutcomeUnknown Outcome = publicapi.OutcomeUnknown
)

const defaultWriteTimeout = 15 * time.Second

// The last fifth of a write's timeout, but at most maxResolveDuration, is spent on resolving it.
const (
	resolveTimeoutDivisor = 5
	maxResolveDuration    = 2 * time.Second
)

// WriteResult is valid also when it is returned with an error.
type WriteResult struct {
	Outcome Outcome
	// Version is set if Outcome is OutcomeSaved.
	Version uint64
	// WriteID is the UUIDv7 that all attempts of the write carried.
	WriteID string
}

// WriteOption modifies a Put or a Delete.
type WriteOption func(*request)

// IfVersion makes a write fail with ErrConflict unless the key exists and has this version.
func IfVersion(version uint64) WriteOption {
	return func(request *request) { request.ifMatch = publicapi.AppendETag(nil, version) }
}

// IfAbsent makes a write fail with ErrConflict if the key exists.
func IfAbsent() WriteOption {
	return func(request *request) { request.ifNoneMatch = []byte("*") }
}

// AllowRecreation lets a Delete remove a key that a create-only token covers. That token can then create the key again.
func AllowRecreation() WriteOption {
	return func(request *request) { request.allowsRecreation = true }
}

// WithWriteID sets the write ID, to repeat a write whose outcome is unknown, or to persist the ID before
// the write starts. An earlier call may have used the ID, so only the shard can then report OutcomeFailed.
func WithWriteID(writeID string) WriteOption {
	return func(request *request) { request.writeID, request.isIDReused = writeID, true }
}

// NewWriteID returns a new UUIDv7 for WithWriteID.
func NewWriteID() string { return publicapi.NewWriteID().String() }

// Put stores value under key. The error is nil if and only if the outcome is OutcomeSaved. Without a
// deadline in ctx, the timeout is 15 s.
func (client *Client) Put(ctx context.Context, key string, value []byte, options ...WriteOption) (WriteResult, error) {
	// A losing attempt may still be sending the body after Put has returned.
	return client.writeAndCheckFailure(ctx, key, &request{method: http.MethodPut, body: bytes.Clone(value)}, options)
}

// Delete removes key, and succeeds also if it is absent. Its results are those of Put.
func (client *Client) Delete(ctx context.Context, key string, options ...WriteOption) (WriteResult, error) {
	return client.writeAndCheckFailure(ctx, key, &request{method: http.MethodDelete}, options)
}

// Resolve settles an earlier write of key. If that write has not taken effect yet, it never will. The
// error is nil if and only if the outcome is OutcomeSaved or OutcomeFailed.
func (client *Client) Resolve(ctx context.Context, key, writeID string) (WriteResult, error) {
	unknown := WriteResult{Outcome: OutcomeUnknown, WriteID: writeID}
	if err := checkWrite(key, writeID, nil); err != nil {
		return unknown, err
	}
	call := client.startCall(ctx, newResolveRequest(key, writeID))
	defer call.stop()
	return client.checkFailure(awaitResolution(call, writeID))
}

func (client *Client) write(ctx context.Context, key string, request *request, options []WriteOption) (WriteResult, error) {
	for _, option := range options {
		option(request)
	}
	if !request.isIDReused {
		request.writeID = NewWriteID()
	}
	if err := checkWrite(key, request.writeID, request.body); err != nil {
		if request.isIDReused {
			return WriteResult{Outcome: OutcomeUnknown, WriteID: request.writeID}, err
		}
		return WriteResult{Outcome: OutcomeFailed, WriteID: request.writeID}, err
	}
	request.target, request.needsToken = formatWriteTarget(key, request.writeID), true
	call := client.startCall(ctx, request)
	defer call.stop()

	resolveAt := call.deadline.Add(-min(time.Until(call.deadline)/resolveTimeoutDivisor, maxResolveDuration))
	result, cause := awaitWrite(call, resolveAt)
	if result.Outcome != "" {
		return result, cause
	}
	attempts := call.attempts
	mayTakeEffect := func() bool { return request.isIDReused || slices.ContainsFunc(attempts, (*reply).mayTakeEffect) }
	if mayTakeEffect() {
		call.replaceRequest(newResolveRequest(key, request.writeID))
		var resolveErr error
		result, resolveErr = awaitResolution(call, request.writeID)
		// A node that refuses a long upload closes the connection, which can hide its reason.
		if refusal, isProblem := errors.AsType[*Problem](resolveErr); isProblem && !errors.Is(cause, refusal) {
			cause = fmt.Errorf("%w; resolving the write: %w", cause, refusal)
		}
	}
	switch {
	case result.Outcome == OutcomeSaved && request.isIDReused && call.answer.request != request:
		return confirmWrite(call, request)
	case result.Outcome == OutcomeSaved:
		return result, nil
	case result.Outcome == OutcomeFailed && call.answer.problem != nil:
		return result, call.answer.problem
	case result.Outcome == OutcomeFailed && call.answer.isResolvedConflict():
		return result, ErrConflict
	case !mayTakeEffect():
		return WriteResult{Outcome: OutcomeFailed, WriteID: request.writeID}, cause
	default:
		return result, cause
	}
}

// formatWriteTarget puts the write ID beside the key. If a proxy removed it from the headers and lost the response,
// resolving it would report a saved write as failed.
func formatWriteTarget(key, writeID string) string {
	return publicapi.KeyValuePath + "?write_id=" + url.QueryEscape(writeID) + "&key=" + url.QueryEscape(key)
}

// confirmWrite repeats a write whose ID was resolved as saved. The caller may have used the ID for another
// value, and only a write carries the fingerprint that tells.
func confirmWrite(call *call, request *request) (WriteResult, error) {
	call.replaceRequest(request)
	result, err := awaitWrite(call, call.deadline)
	if result.Outcome == "" {
		result = WriteResult{Outcome: OutcomeUnknown, WriteID: request.writeID}
	}
	return result, err
}

// awaitWrite returns a result with no outcome if a node rejects the request, or until passes.
func awaitWrite(call *call, until time.Time) (WriteResult, error) {
	for {
		reply := call.awaitReply(until)
		if reply == nil {
			return WriteResult{}, call.getTimeoutError()
		}
		result, isFinal := reply.getWriteResult(call.request.writeID)
		switch {
		case reply.request != call.request:
		case reply.hasOtherWriteID():
			return WriteResult{Outcome: OutcomeUnknown, WriteID: call.request.writeID}, errOtherWriteID
		case isFinal && result.Outcome == OutcomeSaved:
			call.recordAnswer(reply)
			return result, nil
		case isFinal:
			call.recordAnswer(reply)
			return result, reply.getError()
		case reply.isRejection():
			return WriteResult{}, reply.problem
		default:
			call.recordFailure(reply)
		}
	}
}

// awaitResolution waits for a final outcome, from a resolve request or from a write attempt that is
// still in progress.
func awaitResolution(call *call, writeID string) (WriteResult, error) {
	unknown := WriteResult{Outcome: OutcomeUnknown, WriteID: writeID}
	var rejection error
	for rejection == nil || call.pendingCount > 0 {
		reply := call.awaitReply(call.deadline)
		if reply == nil {
			return unknown, call.getTimeoutError()
		}
		result, isFinal := reply.getWriteResult(writeID)
		switch {
		case reply.hasOtherWriteID():
			return unknown, errOtherWriteID
		case isFinal && result.Outcome == OutcomeUnknown:
			return unknown, cmp.Or(reply.problem, publicapi.ErrWriteIDExpired)
		case isFinal:
			call.recordAnswer(reply)
			return result, nil
		case reply.request == call.request && reply.isRejection():
			rejection = reply.problem
			call.replaceRequest(nil)
		default:
			call.recordFailure(reply)
		}
	}
	return unknown, rejection
}

// getWriteResult reports whether reply ends the write: saved, failed at the shard, or with an expired or reused ID.
func (reply *reply) getWriteResult(writeID string) (WriteResult, bool) {
	var response publicapi.WriteResponse
	if reply.problem != nil {
		response.Outcome = reply.problem.Outcome
		if reply.problem.Type == publicapi.ErrWriteIDReused.Type {
			// The other request may be saved under this ID, and resolving the ID would report that as the outcome of this one.
			return WriteResult{Outcome: OutcomeUnknown, WriteID: writeID}, true
		}
	} else if reply.status != http.StatusOK || json.Unmarshal(reply.body, &response) != nil {
		return WriteResult{}, false
	}
	switch response.Outcome {
	case publicapi.OutcomeSaved:
		return WriteResult{Outcome: OutcomeSaved, Version: response.Version, WriteID: writeID}, response.Version != 0
	case publicapi.OutcomeFailed:
		return WriteResult{Outcome: OutcomeFailed, WriteID: writeID}, true
	case publicapi.OutcomeExpired:
		return WriteResult{Outcome: OutcomeUnknown, WriteID: writeID}, true
	default:
		return WriteResult{}, false
	}
}

func (reply *reply) isResolvedConflict() bool {
	var response publicapi.WriteResponse
	return json.Unmarshal(reply.body, &response) == nil && response.IsConflict
}

var errOtherWriteID = errors.New("the node did not receive the write ID, so it cannot be resolved: a proxy has changed the parameter write_id")

// hasOtherWriteID reports that a write attempt got an outcome without its ID, which a node repeats if it has received it.
func (reply *reply) hasOtherWriteID() bool {
	var response publicapi.WriteResponse
	if reply.problem != nil {
		response.Outcome, response.WriteID = reply.problem.Outcome, reply.problem.WriteID
	} else if json.Unmarshal(reply.body, &response) != nil {
		return false
	}
	sentID := reply.request.writeID
	return sentID != "" && response.Outcome != "" && !strings.EqualFold(response.WriteID, sentID)
}

// mayTakeEffect reports whether this attempt of a write may have reached the shard, or may yet. A node's refusal does not
// rule that out, because it describes only the last transmission of a proxy that resends requests.
func (reply *reply) mayTakeEffect() bool { return !reply.isAccepted || !reply.isUnsent }

func newResolveRequest(key, writeID string) *request {
	// Strings and bytes always encode.
	body, _ := json.Marshal(publicapi.ResolveRequest{JSONKey: publicapi.NewJSONKey(key), WriteID: writeID})
	return &request{method: http.MethodPost, target: publicapi.ResolvePath, body: body, needsToken: true}
}

func checkWrite(key, writeID string, value []byte) error {
	if _, err := publicapi.ParseWriteID(writeID); err != nil {
		return fmt.Errorf("write ID %q: %w", writeID, err)
	}
	if len(value) > MaxValueSize {
		return publicapi.ErrBodyTooLarge.WithDetail("the value has %d bytes, and the limit is %d", len(value), MaxValueSize)
	}
	return checkKey(key)
}
