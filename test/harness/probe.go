package harness

import (
	"context"
	"net/http"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const probeInterval = 50 * time.Millisecond

// CountProbeRounds returns how often, up to maxRoundCount, every running node answered a request before ctx ended.
// It may be called from any goroutine.
func (c *Cluster) CountProbeRounds(ctx context.Context, maxRoundCount int) (roundCount int) {
	for roundCount < maxRoundCount && wait.Sleep(ctx, probeInterval) == nil {
		if c.probeRunningNodes(ctx) == nil {
			roundCount++
		}
	}
	return roundCount
}

// probeRunningNodes accepts any HTTP status.
func (c *Cluster) probeRunningNodes(ctx context.Context) error {
	for _, node := range c.selectRunningNodes() {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.AdminAddress+"/readyz", nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		response.Body.Close()
	}
	return nil
}
