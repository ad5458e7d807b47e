package adminhandler

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// These bound the memory of a decoded body. An object counts as objectWeight values, because even an empty one fills a struct.
const (
	objectWeight           = 16
	maxValueCount          = 1 << 20
	maxDelegatedValueCount = 1 << 17
)

func readAction[Request any](request *listener.Request, token wire.Token) (input Request, bodySize int, problem *publicapi.Problem) {
	body, problem := request.ReadBody(adminapi.MaxActionSize)
	if problem == nil {
		input, problem = decodeAction[Request](body, token)
	}
	return input, len(body), problem
}

// decodeAction rejects unknown fields, so that a misspelled dry_run or prefix does not widen an action.
func decodeAction[Request any](body []byte, token wire.Token) (input Request, _ *publicapi.Problem) {
	if problem := checkActionBody(body, token); problem != nil {
		return input, problem
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&input); err != nil {
		return input, publicapi.ErrMalformedRequest.WithDetail("invalid JSON: %.200s", err)
	}
	return input, nil
}

// checkActionBody counts the values before any is allocated. It also rejects invalid UTF-8 and unpaired surrogates, which
// encoding/json would replace, so that they would name another key or prefix.
func checkActionBody(body []byte, token wire.Token) *publicapi.Problem {
	valueLimit, lengthLimit := maxValueCount, maxValueCount
	if token.Prefix != "" {
		valueLimit, lengthLimit = maxDelegatedValueCount, adminapi.MaxTokensPerRequest
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body))
	for valueCount := 0; ; valueCount++ {
		element, err := decoder.ReadToken()
		_, documentCount := decoder.StackIndex(0)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || documentCount > 1 {
			return publicapi.ErrMalformedRequest.WithDetail("invalid JSON: expected one JSON object in UTF-8, with no unpaired surrogate or repeated name")
		}
		if element.Kind() == '{' {
			valueCount += objectWeight
		}
		if _, length := decoder.StackIndex(decoder.StackDepth()); valueCount > valueLimit || length > int64(lengthLimit) {
			return publicapi.ErrBodyTooLarge.WithDetail("expected at most %d elements in a list, and %d values in all: send several requests", lengthLimit, valueLimit)
		}
	}
}
