package dialing

import (
	"bufio"
	"io"
	"sync"

	"github.com/valyala/fasthttp"
)

var readerPool = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// ExchangeRequest writes an encoded HTTP/1.1 GET request to output, and reads its response from input.
func ExchangeRequest(output io.Writer, input io.Reader, request []byte, response *fasthttp.Response) error {
	if _, err := output.Write(request); err != nil {
		return err
	}
	reader := readerPool.Get().(*bufio.Reader)
	defer readerPool.Put(reader)
	reader.Reset(input)
	return response.Read(reader)
}
