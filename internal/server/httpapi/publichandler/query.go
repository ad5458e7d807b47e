package publichandler

import (
	"cmp"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// queryParameters has at most one value for each name. Its getters record the first problem, which a
// handler must check before it uses their results.
type queryParameters struct {
	values  url.Values
	problem *publicapi.Problem
}

// parseQueryParameters rejects a name that is not in names: ignoring a misspelled if_absent would overwrite keys.
func parseQueryParameters(text string, names []string) *queryParameters {
	values, err := url.ParseQuery(text)
	query := &queryParameters{values: values}
	if err != nil {
		query.recordMalformed("the query is not valid form encoding")
	}
	for name := range values {
		if !slices.Contains(names, name) || len(values[name]) > 1 {
			query.recordMalformed("the parameter %.64q is unknown or repeated; the parameters are %q", name, names)
		}
	}
	return query
}

func (query *queryParameters) recordProblem(problem *publicapi.Problem) {
	query.problem = cmp.Or(query.problem, problem)
}

func (query *queryParameters) recordMalformed(format string, arguments ...any) {
	query.recordProblem(publicapi.ErrMalformedRequest.WithDetail(format, arguments...))
}

func (query *queryParameters) getBoolean(name string) bool {
	value, err := strconv.ParseBool(query.values.Get(name))
	if err != nil && query.values.Has(name) {
		query.recordMalformed("%s must be true or false", name)
	}
	return value
}

func (query *queryParameters) getPositiveInteger(name string, maximum int64) int64 {
	value, err := strconv.ParseInt(query.values.Get(name), 10, 64)
	if err != nil || value < 1 || value > maximum {
		query.recordMalformed("%s must be an integer from 1 to %d", name, maximum)
	}
	return value
}

// getKey returns a key or a part of one, which may be empty.
func (query *queryParameters) getKey(name string) string {
	key := query.values.Get(name)
	if len(key) > wire.MaxKeySize {
		query.recordMalformed("%s has %d bytes, and must have at most %d", name, len(key), wire.MaxKeySize)
	}
	return key
}

// getLimit caps the parameter "limit" at publicapi.MaxPageLength, which is also its default.
func (query *queryParameters) getLimit() int {
	if query.values.Get("limit") == "" {
		return publicapi.MaxPageLength
	}
	return int(min(query.getPositiveInteger("limit", math.MaxInt64), publicapi.MaxPageLength))
}

// getWriteIDs parses a comma-separated list.
func (query *queryParameters) getWriteIDs(name string, maxCount int) (ids []wire.WriteID) {
	for text := range strings.FieldsFuncSeq(query.values.Get(name), func(character rune) bool { return character == ',' }) {
		id, problem := parseWriteID(text)
		query.recordProblem(problem)
		ids = append(ids, id)
	}
	if len(ids) > maxCount {
		query.recordMalformed("%s has %d IDs, and must have at most %d", name, len(ids), maxCount)
	}
	return ids
}
