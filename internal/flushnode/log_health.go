package flushnode

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	logProbeInterval = time.Second
	logProbeTimeout  = time.Second
	// maxLogProbeFailureCount probes outlast the lease of a crashed log node, which is no fault of this node.
	maxLogProbeFailureCount = 5
)

// monitorLogLinks publishes in the node's record that no live log node answers it, so that the coordinator can move its
// shards. One answer suffices, because a log node relays calls to the others.
func (n *flushNode) monitorLogLinks(ctx context.Context) {
	state := probe.State{ReportChange: func(isUp bool) { n.runtime.Registration.SetLogUnreachable(!isUp) }}
	failureCount := 0
	state.MonitorTarget(ctx, logProbeInterval, nil, func() bool {
		catalog := n.runtime.Catalog.GetState()
		names := slices.DeleteFunc(catalog.ListNodeNames(metapb.RoleLog), func(name string) bool { return !catalog.LiveNodes[name] })
		if failureCount++; len(names) == 0 || probe.FindFirst(ctx, logProbeTimeout, names, n.pingNode) != "" {
			failureCount = 0
		}
		return failureCount < maxLogProbeFailureCount || catalog.FeatureVersion < feature.Version4
	})
}

func (n *flushNode) pingNode(ctx context.Context, name string) bool {
	connection, err := n.runtime.Connect(name)
	return err == nil && rpc.PingNode(ctx, connection)
}
