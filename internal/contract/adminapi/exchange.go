package adminapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/jorvik-press/shiftkv/internal/contract/failover"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	maxResponseSize = 64 << 20
	// maxCopyCount limits the transmissions of one request.
	maxCopyCount = 5
	// A body above maxPromptBodySize may fill a slow link, and so delay the probes of a lossDetector.
	maxPromptBodySize = 16 << 10
	problemTypePrefix = "urn:shiftkv:problem:"
)

// exchangeError is the failure of a request that may or may not have reached a node.
type exchangeError struct{ error }

func (err exchangeError) Unwrap() error { return err.error }

// IsTransient reports whether a repetition of the request that failed with err, possibly at another node, can succeed.
func IsTransient(err error) bool {
	if failover.IsMisconfiguration(err) {
		return false
	}
	if problem, isProblem := errors.AsType[*publicapi.Problem](err); isProblem {
		return !failover.IsRejection(problem, problem.Status)
	}
	_, isExchangeError := errors.AsType[exchangeError](err)
	return isExchangeError || errors.Is(err, context.DeadlineExceeded)
}

// IsNodeFailure reports whether err is specific to one node or its path, so that another node is a better choice.
func IsNodeFailure(err error) bool { return IsTransient(err) || failover.IsMisconfiguration(err) }

type request struct {
	method, target string
	// ticket is the same in every copy, so the cluster treats them like the duplicates of a network: see Ticket.
	ticket Ticket
	body   []byte
}

// sendRequest sends another copy of the request on evidence that one is lost. A query that is only slow gets one, after half
// of its time: a survey of the cluster is slowest during an outage, which must not multiply it.
func sendRequest[Document any](ctx context.Context, client *Client, request request, input any) (none Document, err error) {
	if client.urlError != nil {
		return none, client.urlError
	}
	if input != nil {
		// encoding/json would replace invalid UTF-8, and so name another prefix or holder.
		if request.body, err = strictjson.Marshal(input, jsonv1.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false)); err != nil {
			return none, fmt.Errorf("encode the request: %w", err)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		document Document
		err      error
	}
	isQuery := request.method == http.MethodGet
	outcomes, detector := make(chan outcome, maxCopyCount), newLossDetector(ctx, client, isQuery)
	if len(request.body) > maxPromptBodySize {
		detector.stopProbes()
	}
	var errs []error
	copyCount := 0
	startCopy := func() {
		if copyCount < maxCopyCount {
			copyCount++
			go func() {
				document, err := transmitRequest[Document](ctx, client, request, detector)
				outcomes <- outcome{document, err}
			}()
		}
	}
	for startCopy(); len(errs) < copyCount; {
		select {
		case <-detector.losses:
			startCopy()
		case <-detector.silence:
			return none, failover.SelectError(append(errs, exchangeError{errUnresponsive})...)
		case ended := <-outcomes:
			// The refusal of an action may be the effect of a copy whose response is still to come.
			_, isFromNode := errors.AsType[*publicapi.Problem](ended.err)
			_, isFromProxy := errors.AsType[failover.UnexpectedResponseError](ended.err)
			if ended.err == nil || isFromNode && isQuery {
				return ended.document, ended.err
			}
			if errs = append(errs, ended.err); isQuery && isFromProxy {
				startCopy()
			}
		}
	}
	return none, failover.SelectError(errs...)
}

// transmitRequest sends one copy. After a failure that another node may not have, the next connection prefers another address.
func transmitRequest[Document any](ctx context.Context, client *Client, request request, detector *lossDetector) (document Document, err error) {
	ctx, avoidAddress := client.traceConnection(ctx, detector.startProbes)
	defer func() {
		if IsNodeFailure(err) && !errors.Is(err, context.Canceled) {
			avoidAddress()
			client.Close()
		}
	}()
	outgoing, err := http.NewRequestWithContext(ctx, request.method, client.baseURL+request.target, bytes.NewReader(request.body))
	if err != nil {
		return document, err
	}
	outgoing.Header.Set("Authorization", "Bearer "+client.token)
	if request.ticket.Value != "" {
		outgoing.Header.Set(TicketHeader, request.ticket.Value)
	}
	response, err := client.transport.RoundTrip(outgoing)
	if err != nil {
		return document, exchangeError{err}
	}
	if response.StatusCode == http.StatusOK && response.ContentLength > maxPromptBodySize {
		detector.stopProbes()
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return document, exchangeError{err}
	}
	return decodeResponse[Document](response.StatusCode, body)
}

// traceConnection returns the context for one request, and a function that makes the dialer avoid that request's address.
func (client *Client) traceConnection(ctx context.Context, onConnected func()) (_ context.Context, avoidAddress func()) {
	var address atomic.Pointer[string]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		address.Store(new(info.Conn.RemoteAddr().String()))
		onConnected()
	}})
	return ctx, func() {
		if connected := address.Load(); connected != nil {
			client.dialer.AvoidAddress(*connected)
		}
	}
}

func decodeResponse[Document any](status int, body []byte) (document Document, _ error) {
	if status == http.StatusOK && hasFieldOf[Document](body) && json.Unmarshal(body, &document) == nil {
		return document, nil
	}
	problem := new(publicapi.Problem)
	if status == http.StatusOK || json.Unmarshal(body, problem) != nil || !strings.HasPrefix(problem.Type, problemTypePrefix) {
		return *new(Document), exchangeError{failover.UnexpectedResponseError{Status: status}}
	}
	return document, problem
}

// hasFieldOf reports whether body has one of the fields that every Document has. Any other JSON object, such as that
// of a proxy, would decode as the zero Document, which reads as a success.
func hasFieldOf[Document any](body []byte) bool {
	var required, present map[string]json.RawMessage
	zero, err := json.Marshal(new(Document))
	if errors.Join(err, json.Unmarshal(zero, &required), json.Unmarshal(body, &present)) != nil {
		return false
	}
	for name := range required {
		if present[name] != nil {
			return true
		}
	}
	return len(required) == 0
}
