package listener

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

var errLengthMismatch = errors.New("the length of the body differs from Content-Length")

// ReadBody returns the whole body, in memory that the caller owns, once the request has ended cleanly. A
// handler must call it before it changes anything, also if it has no use for a body.
func (request *Request) ReadBody(limit int) ([]byte, *publicapi.Problem) {
	if problem := request.CheckLengthIsDeclared(); problem != nil {
		return nil, problem
	}
	var body []byte
	var err error
	// The time that the client takes to send the body does not count against the timeout of the operation.
	age := request.GetAge()
	defer func() { request.ArrivedAt = time.Now().Add(-age) }()
	request.Connection.hasUploaded.Store(true)
	switch {
	case request.hasInvalidLength:
		err = errLengthMismatch
	case request.ContentLength > limit:
		return nil, NewBodyTooLargeProblem(limit)
	case request.ContentLength < 0:
		body, err = io.ReadAll(io.LimitReader(request.Body, int64(limit)+1))
	default:
		body, err = readExactly(request.Body, request.ContentLength)
	}
	size, hasSize := request.Headers.GetHeader(publicapi.SizeHeader)
	switch {
	case err != nil && (!hasSize || getReceiveProblem(err) == publicapi.ErrRequestTimeout):
		return nil, getReceiveProblem(err)
	case len(body) > limit:
		return nil, NewBodyTooLargeProblem(limit)
	case err != nil || hasSize && string(size) != strconv.Itoa(len(body)):
		return nil, publicapi.ErrSizeMismatch
	}
	request.isBodyRead = true
	return body, nil
}

// CheckLengthIsDeclared refuses a value or import entries of unknown length, because their prefixes are valid too. curl and
// haproxy send a regular end of the body when they abort an upload. A request with no length header has no body, so it would
// store an empty value.
func (request *Request) CheckLengthIsDeclared() *publicapi.Problem {
	if length, _ := request.Headers.GetHeader("Content-Length"); request.ContentLength > 0 || request.ContentLength == 0 && len(length) > 0 {
		return nil
	}
	_, hasSize := request.Headers.GetHeader(publicapi.SizeHeader)
	if path, _ := SplitTarget(request.Target); hasSize || request.Method != http.MethodPut && string(path) != publicapi.ImportPath {
		return nil
	}
	return publicapi.ErrLengthRequired.WithDetail(`send Content-Length or %s; with curl, replace "-T -" with "-X PUT --data-binary @-"`, publicapi.SizeHeader)
}

// readExactly fails unless reader ends after exactly size bytes. In HTTP/2, Content-Length does not delimit the
// body: more data or a reset may follow.
func readExactly(reader io.Reader, size int) ([]byte, error) {
	body := make([]byte, size)
	// fasthttp reports a body that is cut short as io.EOF, which io.ReadAll would take for success.
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	switch _, err := io.ReadFull(reader, make([]byte, 1)); err {
	case io.EOF:
		return body, nil
	case nil:
		return nil, errLengthMismatch
	default:
		return nil, err
	}
}

func (request *Request) hasUnreadBody() bool {
	return request.ContentLength != 0 && !request.isBodyRead
}

// NewBodyTooLargeProblem returns the refusal of a body of over limit bytes.
func NewBodyTooLargeProblem(limit int) *publicapi.Problem {
	return publicapi.ErrBodyTooLarge.WithDetail("the limit is %d bytes", limit)
}

func getReceiveProblem(err error) *publicapi.Problem {
	var timeout interface{ Timeout() bool }
	if errors.As(err, &timeout) && timeout.Timeout() {
		return publicapi.ErrRequestTimeout
	}
	return publicapi.ErrMalformedRequest.WithDetail("the request is incomplete, or is not valid HTTP")
}
