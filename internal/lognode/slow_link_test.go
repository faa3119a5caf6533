package lognode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

// The delay stands for CPU starvation: every node answers, but each response takes longer than the failure timeout.
func TestGroupCommitsWhileEveryProbeIsSlowerThanTheFailureTimeout(t *testing.T) {
	c := startTestCluster(t, 3, func(config *Config) { config.FailureTimeout = 200 * time.Millisecond })
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "a"))
	rules := c.buildPeerRules(faults.Delay)
	for index := range rules {
		rules[index].Delay = c.config.FailureTimeout * 3 / 2
	}
	for _, n := range c.nodes {
		n.runtime.Faults.SetRules(rules...)
	}
	for _, n := range c.nodes {
		c.waitUntil(n.name+" has suspected its peers", func() bool { return c.getMetric(n, "veclog_log_peer_failures_total") >= 2 })
	}
	for position := range uint64(3) {
		require.Equal(t, 2+position, c.appendWrite(collection, newWrite(0, "b")))
	}
}
