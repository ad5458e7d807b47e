package listener

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/valyala/fasthttp"
)

// http1Parser holds the input of a connection while that has any. It uses the parser of fasthttp, but not its server, whose
// deadlines, URI normalization and response headers cost more than the rest of a read. See journal/request-overhead.md.
type http1Parser struct {
	reader *bufio.Reader
	parsed fasthttp.Request
	// parsedSize counts the bytes that parsed has seen. fasthttp keeps a buffer for each field index, so that bounds its memory.
	parsedSize int
	// request is the result of readRequest.
	request Request
}

// http1Parsers are shared, so an idle connection holds none, and a request finds one in the processor's cache.
var http1Parsers = sync.Pool{New: func() any { return &http1Parser{reader: bufio.NewReaderSize(nil, maxHeaderSize)} }}

var (
	errAmbiguousFraming = errors.New("the headers do not determine the length of the body")
	errTooManyFields    = errors.New("the header has too many fields")
)

func acquireHTTP1Parser(source io.Reader) *http1Parser {
	parser := http1Parsers.Get().(*http1Parser)
	parser.reader.Reset(source)
	return parser
}

func (parser *http1Parser) release() {
	parser.reader.Reset(nil)
	parser.request = Request{}
	http1Parsers.Put(parser)
}

func (parser *http1Parser) releaseBuffers() { parser.parsed, parser.parsedSize = fasthttp.Request{}, 0 }

// hasCompleteReadHeader reports whether the input starts with GET or HEAD, and readRequest will need no more of it.
func (parser *http1Parser) hasCompleteReadHeader() bool {
	input, _ := parser.reader.Peek(parser.reader.Buffered())
	return (bytes.HasPrefix(input, []byte("GET ")) || bytes.HasPrefix(input, []byte("HEAD "))) && bytes.HasSuffix(input, []byte("\r\n\r\n"))
}

// readRequest reads the header, and sets all fields of request that follow from it.
func (parser *http1Parser) readRequest() error {
	if parser.parsedSize > maxParsedSize {
		parser.releaseBuffers()
	}
	header := &parser.parsed.Header
	header.EnableNormalizing()
	err := header.Read(parser.reader)
	parser.parsedSize += len(header.RawHeaders())
	// The last line break ends the header.
	if err == nil && bytes.Count(header.RawHeaders(), []byte("\n"))-1+len(header.PeekTrailerKeys()) > maxHeaderFieldCount {
		err = errTooManyFields
	}
	if err != nil {
		// fasthttp keeps the memory of each field that it has parsed, and the close of the connection may linger.
		parser.releaseBuffers()
		return err
	}
	// The names that were received are canonical now, and so are those that handlers look up.
	header.DisableNormalizing()
	if hasAmbiguousFraming(header) {
		return errAmbiguousFraming
	}
	parser.request = Request{
		Method: getMethod(header), Target: header.RequestURI(), Headers: fastHTTPHeaders{header},
		Body: http.NoBody, IsBodyWithheld: parser.parsed.MayContinue(),
	}
	// fasthttp uses -1 for a chunked body, and -2 for a request with no framing header and thus no body.
	if length := header.ContentLength(); length >= -1 {
		parser.request.ContentLength = length
	}
	return nil
}

// openBody waits for one byte of a body of known length. The rest is read only once the handler has checked the token.
func (parser *http1Parser) openBody() (io.Reader, error) {
	const prefetchSize, parsesMultipartForm = 1, false
	if parser.request.ContentLength < 0 {
		// A chunked body may end with trailer fields.
		parser.parsedSize += maxParsedSize
	}
	parser.parsed.ResetBody()
	err := parser.parsed.ContinueReadBodyStream(parser.reader, prefetchSize, parsesMultipartForm)
	return parser.parsed.BodyStream(), err
}

// getFraming returns the framing that the header of the request asks for.
func (parser *http1Parser) getFraming() http1Framing {
	header := &parser.parsed.Header
	return http1Framing{isHTTP10: !header.IsHTTP11(), omitsBody: header.IsHead(), isLast: header.ConnectionClose()}
}

// getMethod allocates no string for the frequent methods.
func getMethod(header *fasthttp.RequestHeader) string {
	switch {
	case header.IsGet():
		return http.MethodGet
	case header.IsPut():
		return http.MethodPut
	default:
		return string(header.Method())
	}
}

// hasAmbiguousFraming detects the requests for which fasthttp could take a part of the body for the whole: one with
// "Transfer-Encoding: identity", one with both framing headers (RFC 9112, section 6.3), and an HTTP/1.0 upload
// with neither (RFC 1945, section 7.2.2). A GET has no body to lose.
func hasAmbiguousFraming(header *fasthttp.RequestHeader) bool {
	switch {
	case header.IsGet():
		return false
	case header.ContentLength() == -1:
		return hasRawHeader(header, "content-length:")
	case !header.IsHTTP11() && (header.IsPut() || header.IsPost()):
		return !hasRawHeader(header, "content-length:")
	default:
		return hasRawHeader(header, "transfer-encoding:")
	}
}

func hasRawHeader(header *fasthttp.RequestHeader, prefix string) bool {
	for line := range bytes.Lines(header.RawHeaders()) {
		if len(line) >= len(prefix) && bytes.EqualFold(line[:len(prefix)], []byte(prefix)) {
			return true
		}
	}
	return false
}

type fastHTTPHeaders struct{ header *fasthttp.RequestHeader }

func (headers fastHTTPHeaders) GetHeader(name string) ([]byte, bool) {
	values := headers.header.PeekAll(name)
	if len(values) == 1 {
		return values[0], true
	}
	return bytes.Join(values, []byte(", ")), len(values) > 0
}
