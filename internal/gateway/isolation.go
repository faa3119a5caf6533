package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/health"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// Together these detect an isolation from the log nodes within 500 ms.
const (
	isolationCheckInterval = 100 * time.Millisecond
	singlePingTimeout      = 100 * time.Millisecond
	broadcastPingTimeout   = 300 * time.Millisecond
)

// queryPingTimeout outlasts the lease of a failed query node, and the delays of a busy one, which all gateways share.
const queryPingTimeout = metastore.LeaseTTL + time.Second

// monitorIsolation reports NOT_SERVING while no log node answers, or none of the live query nodes, so that clients move
// to another gateway. Requests are still served.
func monitorIsolation(ctx context.Context, cluster *backend.Cluster, healthServer *health.Server) {
	var mutex sync.Mutex
	unreachableRoles := map[string]bool{}
	monitorRole := func(role string, interval time.Duration, check func() (isUp bool)) {
		state := probe.State{ReportChange: func(isUp bool) {
			mutex.Lock()
			defer mutex.Unlock()
			if !isUp {
				cluster.Logger.Warn("no " + role + " node answers; reporting NOT_SERVING")
				unreachableRoles[role] = true
				healthServer.Shutdown()
				return
			}
			cluster.Logger.Info("a " + role + " node answers again")
			if delete(unreachableRoles, role); len(unreachableRoles) == 0 {
				healthServer.Resume()
			}
		}}
		state.MonitorTarget(ctx, interval, nil, check)
	}
	listLiveQueryNodes := func() []string {
		state := cluster.Catalog.GetState()
		return slices.DeleteFunc(state.ListNodeNames(metapb.RoleQuery), func(name string) bool { return !state.LiveNodes[name] })
	}
	logNodes, queryNodes := nodePinger{cluster: cluster}, nodePinger{cluster: cluster}
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitors.Go(func() {
		monitorRole(metapb.RoleQuery, time.Second, func() bool {
			// Without any live query node, no other gateway is better, and writes still succeed.
			return queryNodes.pingAny(ctx, queryPingTimeout, listLiveQueryNodes()) || len(listLiveQueryNodes()) == 0
		})
	})
	monitorRole(metapb.RoleLog, isolationCheckInterval, func() bool {
		return logNodes.pingAny(ctx, broadcastPingTimeout, cluster.Catalog.GetState().ListNodeNames(metapb.RoleLog))
	})
}

// nodePinger pings one node for as long as that one answers.
type nodePinger struct {
	cluster   *backend.Cluster
	responder string
}

func (p *nodePinger) pingAny(ctx context.Context, broadcastTimeout time.Duration, nodeNames []string) bool {
	if p.responder == "" || !probe.Send(ctx, singlePingTimeout, p.responder, p.pingNode) {
		p.responder = probe.FindFirst(ctx, broadcastTimeout, nodeNames, p.pingNode)
	}
	return p.responder != ""
}

func (p *nodePinger) pingNode(ctx context.Context, nodeName string) bool {
	connection, err := p.cluster.Connect(nodeName)
	return err == nil && rpc.PingNode(ctx, connection)
}
