package runner

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// These are the settings of deploy/prometheus.yaml.
const (
	scrapeInterval = 15 * time.Second
	scrapeTimeout  = 10 * time.Second
)

// startScrapes requests the metrics of every local node as Prometheus would, because a real cluster has that load during a fault too.
func (r *runner) startScrapes(ctx context.Context) error {
	client := &http.Client{Transport: &http.Transport{}, Timeout: scrapeTimeout}
	r.addCleanup(func() error { client.CloseIdleConnections(); return nil })
	for index, node := range r.localNodes {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.GetAdminURL()+adminapi.MetricsPath, nil)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+r.cluster.GetToken())
		firstAt := time.Now().Add(scrapeInterval * time.Duration(index) / time.Duration(len(r.localNodes)))
		r.background.Go(func() {
			for nextAt := firstAt; timing.SleepUntil(ctx, nextAt); nextAt = nextAt.Add(scrapeInterval) {
				// The scrape of a node that is down or blocked fails, which is no problem of the run.
				if response, err := client.Do(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					_ = response.Body.Close()
				}
			}
		})
	}
	return nil
}
