package adminhandler

import (
	"bytes"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// byteCounter is an io.Writer that keeps only the size.
type byteCounter int

func (counter *byteCounter) Write(buffer []byte) (int, error) {
	*counter += byteCounter(len(buffer))
	return len(buffer), nil
}

// newMeasuredResponse is nodeaccess.NewResultResponse for a result that may be large. It encodes that twice, because the
// growing buffer of encoding/json takes four times the size, and then stays in a pool.
func newMeasuredResponse(result any, err error) listener.Response {
	var size byteCounter
	if err != nil || json.MarshalWrite(&size, result, jsonv1.DefaultOptionsV1()) != nil {
		return nodeaccess.NewResultResponse(result, err)
	}
	body := bytes.NewBuffer(make([]byte, 0, size+1))
	// The wrapper keeps the encoder from using the buffer as its own, which would grow it.
	_ = json.MarshalWrite(struct{ io.Writer }{body}, result, jsonv1.DefaultOptionsV1())
	return listener.Response{Status: http.StatusOK, ContentType: "application/json", Body: append(body.Bytes(), '\n')}
}
