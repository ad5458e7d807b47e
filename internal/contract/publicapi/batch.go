package publicapi

import (
	"bytes"
	"unicode/utf8"
)

const (
	// BatchPath reads several keys. Its query is "key=A&key=B", in form encoding.
	BatchPath = "/v1/batch"
	// BatchVersionParameter follows a key, and makes its result a 304 if the key still has that version.
	BatchVersionParameter = "if_none_match"
	// MaxBatchKeys limits the keys of one request.
	MaxBatchKeys = 32
	// MaxBatchQuerySize is the size at which a client divides a batch. Nodes and common proxies accept 8 KiB of
	// request line and headers.
	MaxBatchQuerySize = 6 << 10
)

// BatchResponse is the body of GET /v1/batch. It has one result for each key, in the order of the request.
type BatchResponse struct {
	Results []BatchResult `json:"results"`
}

// BatchResult is what GET /v1/kv would have answered for one key.
type BatchResult struct {
	JSONKey
	Status int `json:"status"`
	// Version is set for the statuses 200 and 304.
	Version uint64 `json:"version,string,omitzero"`
	// JSONValue is set for the status 200.
	JSONValue
	// Problem is the type of the problem, for a status of 400 or more.
	Problem string `json:"problem,omitzero"`
}

// JSONValue is a value in a JSON document. At most one field is set.
type JSONValue struct {
	ValueText   *string `json:"value,omitzero"`
	ValueBase64 []byte  `json:"value_base64,omitzero"`
}

// SetValue uses base64 for a value that is not UTF-8, or has a control character that JSON expands to six bytes.
func (field *JSONValue) SetValue(value []byte) {
	isExpanded := func(character rune) bool {
		return character < ' ' && character != '\t' && character != '\n' && character != '\r'
	}
	if utf8.Valid(value) && !bytes.ContainsFunc(value, isExpanded) {
		field.ValueText = new(string(value))
	} else {
		field.ValueBase64 = value
	}
}

// GetValue returns the value in either form.
func (field *JSONValue) GetValue() []byte {
	if field.ValueText != nil {
		return []byte(*field.ValueText)
	}
	return field.ValueBase64
}
