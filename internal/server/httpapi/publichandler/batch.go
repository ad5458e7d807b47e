package publichandler

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// encodedCopyCount is the memory of a value and of its JSON form, in multiples of the value's size.
const encodedCopyCount = 3

const (
	// maxUnchargedBodySize is what the share of a connection in the memory limit has room for.
	maxUnchargedBodySize = 4 << 10
	// maxEscapeFactor is the growth of a control character in JSON.
	maxEscapeFactor = 6
)

// serveBatch handles GET /v1/batch.
func (handler *Handler) serveBatch(request *listener.Request, query []byte) listener.Response {
	handler.metrics.RequestCount.Add(uint64(request.CountKeys() - 1))
	if request.IsRefused {
		return listener.NewProblemResponse(publicapi.ErrOverloaded)
	}
	reads, problem := parseBatchQuery(query, request.CountKeys())
	if problem != nil {
		return listener.NewProblemResponse(problem)
	}
	call := handler.newReadCall(request)
	call.reads, call.batch = reads, &batchBody{handler: handler, origin: call.origin, reads: reads, querySize: len(query)}
	return listener.Response{Pending: call}
}

// newResponse follows the lookups. It blocks only if a value is deferred.
func (body *batchBody) newResponse() listener.Response {
	if body.hasDroppedValue {
		body.origin.Connection.EvictStalledConnections(time.Now())
	}
	// A key whose shard is down must not use up the time for fetching the other keys' values.
	body.origin.ArrivedAt = time.Now().Add(-min(body.origin.GetAge(), listener.MaxReadAge))
	err := body.encodeGroup(`{"results":[`)
	if err == nil {
		err = body.chargeEncodedValues()
	}
	if err != nil {
		body.releaseMemory()
		return listener.NewProblemResponse(nodeaccess.GetProblem(err))
	}
	result := listener.Response{Status: http.StatusOK, ContentType: "application/json", Body: body.unsent, OnSent: body.releaseMemory}
	if len(body.reads) > 0 {
		result.Body, result.BodyStream = nil, body
	}
	return result
}

func parseBatchQuery(query []byte, keyCount int) ([]keyRead, *publicapi.Problem) {
	reads := make([]keyRead, 0, keyCount)
	for parameter := range bytes.SplitSeq(query, []byte("&")) {
		name, value, _ := bytes.Cut(parameter, []byte("="))
		if string(name) == "key" && len(reads) < publicapi.MaxBatchKeys {
			key, problem := parseKey(nil, parameter)
			if problem != nil {
				return nil, problem
			}
			reads = append(reads, keyRead{key: key})
			continue
		}
		version, err := strconv.ParseUint(string(value), 10, 64)
		if string(name) != publicapi.BatchVersionParameter || err != nil || len(reads) == 0 || reads[len(reads)-1].condition.IfNoneMatch.IsPresent {
			return nil, publicapi.ErrMalformedRequest.WithDetail(
				`the query must have 1 to %d parameters "key", each optionally followed by "%s" with a version; encode "&" in a key as %%26`,
				publicapi.MaxBatchKeys, publicapi.BatchVersionParameter)
		}
		reads[len(reads)-1].condition.IfNoneMatch = wire.VersionSet{IsPresent: true, Versions: []wire.Version{wire.Version(version)}}
	}
	return reads, nil
}

// batchBody encodes the results of a batch. It fetches the deferred values in groups of at most wire.MaxValueSize,
// each once the client has received the one before, so 32 large values take no more memory than one.
type batchBody struct {
	handler *Handler
	origin  listener.Origin
	// reads are those that remain to be encoded.
	reads  []keyRead
	unsent []byte
	// uncountedSize and chargedSize divide the attached values. The latter is charged to Handler.batches.
	uncountedSize, chargedSize int
	querySize                  int
	hasDroppedValue            bool
	// isOverloaded is set once a group was refused, so that the later ones do not wait too.
	isOverloaded bool
	releaseGroup func()
}

// chargeAttachedValue runs on the event loop. The values of a batch wait there for its slowest key.
func (body *batchBody) chargeAttachedValue(read *keyRead) {
	switch size := len(read.result.Value); {
	case body.uncountedSize+size <= api.MaxAttachedValueSize:
		body.uncountedSize += size
	case body.handler.batches.Acquire(body.origin.Connection.Client, body.origin.Connection, size, 0):
		body.chargedSize += size
	default:
		read.result, read.err, body.hasDroppedValue = api.ReadResult{}, api.ErrOverloaded, true
	}
}

// chargeEncodedValues charges the JSON form of the keys and the attached values, which stays until the client has received it.
func (body *batchBody) chargeEncodedValues() error {
	size := min(len(body.unsent), maxEscapeFactor*(body.querySize+body.uncountedSize+body.chargedSize)) - body.chargedSize
	if size <= maxUnchargedBodySize {
		return nil
	}
	if connection := body.origin.Connection; !body.handler.batches.Acquire(connection.Client, connection, size, 0) {
		connection.EvictStalledConnections(time.Now())
		return api.ErrOverloaded
	}
	body.chargedSize += size
	return nil
}

// Read implements io.Reader.
func (body *batchBody) Read(buffer []byte) (int, error) {
	if len(body.unsent) == 0 {
		if len(body.reads) == 0 {
			return 0, io.EOF
		}
		// The time that the client took to receive a group does not count against the next.
		body.origin.ArrivedAt = time.Now()
		if err := body.encodeGroup(""); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, body.unsent)
	body.unsent = body.unsent[count:]
	return count, nil
}

// encodeGroup replaces unsent with prefix and the results of the next group.
func (body *batchBody) encodeGroup(prefix string) error {
	body.releaseGroupMemory()
	group, err := body.fetchGroup()
	if err != nil {
		return err
	}
	encoded := bytes.NewBuffer(append(make([]byte, 0, estimateEncodedSize(group)), prefix...))
	for index := range group {
		if err := json.MarshalWrite(encoded, newBatchResult(&group[index])); err != nil {
			return err
		}
		if group[index] = (keyRead{}); index+1 < len(group) || len(body.reads) > 0 {
			encoded.WriteByte(',')
		}
	}
	if len(body.reads) == 0 {
		encoded.WriteString("]}\n")
	}
	body.unsent = encoded.Bytes()
	return nil
}

// estimateEncodedSize allows for base64, and for the spare quarter that the encoder keeps in its buffer.
func estimateEncodedSize(reads []keyRead) (size int) {
	const fieldSize = 128
	for index := range reads {
		size += fieldSize + (len(reads[index].key)+len(reads[index].result.Value))*17/10
	}
	return size
}

// fetchGroup removes the next group from reads, and completes it.
func (body *batchBody) fetchGroup() (group []keyRead, err error) {
	count := 0
	for size := 0; count < len(body.reads) && (size == 0 || size+body.reads[count].getFetchSize() <= wire.MaxValueSize); count++ {
		size += body.reads[count].getFetchSize()
	}
	group, body.reads = body.reads[:count], body.reads[count:]
	if !body.isOverloaded {
		if body.releaseGroup, err = body.handler.reader.fetchValues(body.origin, group, encodedCopyCount); !errors.Is(err, api.ErrOverloaded) {
			return group, err
		}
	}
	body.isOverloaded = true
	for index := range group {
		if group[index].getFetchSize() > 0 {
			group[index].err = api.ErrOverloaded
		}
	}
	return group, nil
}

func (body *batchBody) releaseGroupMemory() {
	if body.releaseGroup != nil {
		body.releaseGroup()
	}
	body.unsent, body.releaseGroup = nil, nil
}

func (body *batchBody) releaseMemory() {
	body.releaseGroupMemory()
	body.handler.batches.Release(body.origin.Connection.Client, body.origin.Connection, body.chargedSize)
}

func newBatchResult(read *keyRead) *publicapi.BatchResult {
	result := &publicapi.BatchResult{JSONKey: publicapi.NewJSONKey(read.key)}
	switch problem := read.getProblem(); {
	case problem != nil:
		result.Status, result.Problem = problem.Status, problem.Type
	case read.isUnchanged():
		result.Status, result.Version = http.StatusNotModified, uint64(read.result.Version)
	default:
		result.Status, result.Version = http.StatusOK, uint64(read.result.Version)
		result.SetValue(read.result.Value)
	}
	return result
}
