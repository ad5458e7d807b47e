package publicapi

import (
	"reflect"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

func FuzzScanResponse(f *testing.F) {
	f.Add(ScanResponse{NextStart: "b", Entries: []entrycodec.Entry{{Key: "a", Value: []byte("v")}}}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		response, err := DecodeScanResponse(body)
		if err != nil {
			return
		}
		if again, err := DecodeScanResponse(response.Encode()); err != nil || !reflect.DeepEqual(again, response) {
			t.Fatalf("expected %q, got %q and error %v", response, again, err)
		}
	})
}
