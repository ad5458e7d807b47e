package publichandler

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestHTTP1PutWithoutALengthKeepsTheValue(t *testing.T) {
	apitest.RunOnHTTP1Adapters(t, startAdapterFixture, func(f *fixture) {
		const header = apitest.RawPut + apitest.AdminAuthorization + "\r\n"
		for _, length := range []string{"Content-Length: 0", "Shiftkv-Size: 0"} {
			f.Send("PUT", "/v1/kv/a", "old", apitest.AdminAuthorization).ExpectStatus(200)
			for _, body := range []string{"", "new"} {
				f.DialRaw().Write(header+"\r\n"+body).ReadResponse().ExpectProblem(publicapi.ErrLengthRequired, api.OutcomeNotAttempted)
			}
			f.Send("GET", "/v1/kv/a", "").ExpectBody("old")
			f.DialRaw().Write(header + length + "\r\n\r\n").ReadResponse().ExpectStatus(200)
			f.Send("GET", "/v1/kv/a", "").ExpectStatus(200).ExpectBody("")
		}
	})
}

func TestHTTP2PutWithoutALengthKeepsTheValue(t *testing.T) {
	statuses := make(chan int, 1)
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir()), Statuses: statuses})
	for expectedStatus, length := range map[int][]string{411: nil, 200: {"content-length", "0"}} {
		f.DialRawHTTP2().SendHeaders(1, "PUT", "/v1/kv/a", true, append(length, "authorization", "Bearer "+fakebackend.AdminSecret)...)
		if status := <-statuses; status != expectedStatus {
			t.Errorf("a stream that ends with the headers %q got status %d, expected %d", length, status, expectedStatus)
		}
	}
}

func TestWriteWithAClusterIDNeedsAWriteID(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		clusterID := publicapi.ClusterIDHeader + ": " + f.handler.node.ClusterID
		f.Send("PUT", "/v1/kv/a", "old", apitest.AdminAuthorization, clusterID, apitest.NewWriteIDHeader()).ExpectStatus(200)
		for _, method := range []string{"PUT", "DELETE"} {
			f.Send(method, "/v1/kv/a", "new", apitest.AdminAuthorization, clusterID).ExpectProblem(publicapi.ErrWriteIDRequired, api.OutcomeNotAttempted)
		}
		f.Send("GET", "/v1/kv/a", "").ExpectBody("old")
		f.Send("DELETE", "/v1/kv?write_id="+publicapi.NewWriteID().String()+"&key=a", "", apitest.AdminAuthorization, clusterID).ExpectStatus(200)
	})
}
