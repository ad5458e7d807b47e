package httpapi

import (
	"errors"
	"io"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

var errLengthMismatch = errors.New("the length of the body differs from Content-Length")

// readBody returns the whole body, in memory that the caller owns, once the request has ended cleanly. A
// handler must call it before it changes anything, also if it has no use for a body.
func (request *request) readBody(limit int) ([]byte, *publicapi.Problem) {
	var body []byte
	var err error
	// The time that the client takes to send the body does not count against the timeout of the operation.
	age := request.getAge()
	defer func() { request.arrivedAt = time.Now().Add(-age) }()
	request.connection.hasUploaded.Store(true)
	switch {
	case request.hasInvalidLength:
		err = errLengthMismatch
	case request.contentLength > limit:
		return nil, newBodyTooLargeProblem(limit)
	case request.contentLength < 0:
		body, err = io.ReadAll(io.LimitReader(request.body, int64(limit)+1))
	default:
		body, err = readExactly(request.body, request.contentLength)
	}
	if err != nil {
		return nil, getReceiveProblem(err)
	}
	if len(body) > limit {
		return nil, newBodyTooLargeProblem(limit)
	}
	request.isBodyRead = true
	return body, nil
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

func (request *request) hasUnreadBody() bool {
	return request.contentLength != 0 && !request.isBodyRead
}

func newBodyTooLargeProblem(limit int) *publicapi.Problem {
	return publicapi.ErrBodyTooLarge.WithDetail("the limit is %d bytes", limit)
}

func getReceiveProblem(err error) *publicapi.Problem {
	var timeout interface{ Timeout() bool }
	if errors.As(err, &timeout) && timeout.Timeout() {
		return publicapi.ErrRequestTimeout
	}
	return publicapi.ErrMalformedRequest.WithDetail("the request is incomplete, or is not valid HTTP")
}
