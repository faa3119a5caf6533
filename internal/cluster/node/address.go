package node

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	// resolutionTimeout is three lifetimes of Kubernetes' DNS cache. It keeps one broken link from blocking readiness.
	resolutionTimeout      = 90 * time.Second
	resolutionPollInterval = 250 * time.Millisecond
	addressPingTimeout     = time.Second
	addressCheckTimeout    = 3 * addressPingTimeout
)

// delayReadinessUntilResolved makes a node that advertises a host name fail /readyz until every live node reaches it
// by that name. A DNS cache can keep the name's previous address long after the node has started, and a rolling
// restart must not stop the next node meanwhile. Each node is asked, because each may use another cache.
func (r *Runtime) delayReadinessUntilResolved(ctx context.Context) {
	if host, _, _ := net.SplitHostPort(r.AdvertiseAddress); net.ParseIP(host) != nil {
		return
	}
	var pending atomic.Pointer[[]string]
	pending.Store(&[]string{r.Name})
	r.AddReadinessCheck(func(context.Context) error {
		if names := *pending.Load(); len(names) > 0 {
			return fmt.Errorf("nodes %v do not reach this node at %s yet", names, r.AdvertiseAddress)
		}
		return nil
	})
	go func() {
		ctx, cancel := context.WithTimeout(ctx, resolutionTimeout)
		defer cancel()
		confirmed := map[string]bool{}
		if err := wait.PollUntil(ctx, resolutionPollInterval, func() bool {
			names := slices.DeleteFunc(r.listLiveNodes(), func(name string) bool { return confirmed[name] })
			for _, name := range SelectConcurrently(names, func(name string) bool { return r.isReachableFrom(ctx, name) }) {
				confirmed[name] = true
			}
			// The catalog lists this node once it has the node's registration.
			if names = slices.DeleteFunc(names, func(name string) bool { return confirmed[name] }); len(names) == 0 && !confirmed[r.Name] {
				return false
			}
			pending.Store(&names)
			return len(names) == 0
		}); err != nil {
			r.Logger.Warn("some nodes do not reach this node at --advertise-address", "nodes", *pending.Swap(new([]string)), "address", r.AdvertiseAddress)
		}
	}()
}

// isReachableFrom asks the node named nodeName.
func (r *Runtime) isReachableFrom(ctx context.Context, nodeName string) bool {
	// A shared connection would stay open, between nodes that may never communicate again.
	connection, err := r.dialRegisteredNode(nodeName)
	if err != nil {
		return false
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	response, err := nodepb.NewMonitorClient(connection).CheckAddress(ctx, &nodepb.CheckAddressRequest{NodeName: r.Name, Address: r.AdvertiseAddress})
	return response.GetIsReachable() && err == nil
}

// dialRegisteredNode returns a new connection, which looks the host up again. The caller closes it.
func (r *Runtime) dialRegisteredNode(nodeName string) (*grpc.ClientConn, error) {
	registration := r.FindRegistration(r.Catalog.GetState(), nodeName)
	if registration == nil {
		return nil, fmt.Errorf("node %q is not registered", nodeName)
	}
	return r.Connections.Dial(r.GetIdentity(nodeName), registration.Address)
}

// CheckAddress implements nodepb.MonitorServer. It dials only registered addresses.
func (s *monitorService) CheckAddress(ctx context.Context, request *nodepb.CheckAddressRequest) (*nodepb.CheckAddressResponse, error) {
	r := s.runtime
	if r.Catalog.GetState().Nodes[request.NodeName].GetAddress() != request.Address {
		return &nodepb.CheckAddressResponse{}, nil
	}
	connection, err := r.dialRegisteredNode(request.NodeName)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, addressPingTimeout)
	defer cancel()
	return &nodepb.CheckAddressResponse{IsReachable: rpc.PingNode(ctx, connection)}, nil
}
