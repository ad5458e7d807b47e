package httpapi

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestRefusedReadsAreCountedAndStateAnOverloadOfTheCluster(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.send("GET", publicapi.LivenessPath, "").expectStatus(200)
		for index, expectedHeader := range []string{"", publicapi.ClusterOverload, ""} {
			f.configureBackend(func() { f.backend.IsClusterOverloaded = expectedHeader != "" })
			f.setFreeSlotCount(1)
			f.send("GET", "/v1/kv/a", "").expectStatus(404).expectHeader(publicapi.OverloadHeader, "")
			f.configureBackend(func() {
				if f.backend.RefusalCount != 2*index {
					f.Errorf("RefusalCount is %d, expected %d", f.backend.RefusalCount, 2*index)
				}
			})
			f.setFreeSlotCount(0)
			for _, method := range []string{"GET", "HEAD"} {
				f.send(method, "/v1/kv/a", "").expectStatus(503).expectHeader(publicapi.OverloadHeader, expectedHeader)
			}
		}
	})
}
