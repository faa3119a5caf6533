package lognode

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// transferAllLeaderships returns once the node leads no group that another node could lead, or after shutdownTransferTimeout.
func (n *logNode) transferAllLeaderships() {
	n.host.BeginShutdown()
	n.runtime.SetReady(false)
	ctx, cancel := context.WithTimeout(n.ctx, n.config.shutdownTransferTimeout)
	defer cancel()
	for {
		pending, err := collectFromGroups(ctx, n, func(g *group.Group) (struct{}, bool) { return struct{}{}, g.ContinueShutdown() })
		if err != nil || len(pending) == 0 {
			return
		}
		time.Sleep(group.TickInterval / 10)
	}
}
