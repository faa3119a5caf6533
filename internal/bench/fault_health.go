package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// lastingFaultDuration is the duration from which a fault must appear in the status.
	lastingFaultDuration = 2 * time.Second
	problemTimeout       = 45 * time.Second
	statusTimeout        = 3 * time.Second
	statusPollInterval   = 200 * time.Millisecond
)

// invisibleFaultKinds may leave everything working while they are held: a partial partition may cut only unused
// links, a node runs normally until its old disk returns, and an index object is rewritten.
var invisibleFaultKinds = []string{"partial-partition", "old-disk", corruptIndexKind}

// healthChecker asserts that the cluster's status follows the faults.
type healthChecker struct {
	// clients has one client for each gateway, because a fault may affect any of them.
	clients []*client.Client
}

func newHealthChecker(addresses []string) (*healthChecker, error) {
	h := &healthChecker{}
	for _, address := range addresses {
		gatewayClient, err := client.New(client.Config{Addresses: []string{address}, Timeout: statusTimeout})
		if err != nil {
			h.close()
			return nil, err
		}
		h.clients = append(h.clients, gatewayClient)
	}
	return h, nil
}

func (h *healthChecker) close() {
	for _, gatewayClient := range h.clients {
		gatewayClient.Close()
	}
}

// isChecked is false for a nil checker.
func (h *healthChecker) isChecked(kind string, duration time.Duration) bool {
	return h != nil && duration >= lastingFaultDuration && !slices.Contains(invisibleFaultKinds, kind)
}

// waitForStatus polls all gateways until the status of one satisfies condition.
func (h *healthChecker) waitForStatus(ctx context.Context, description string, condition func(*veclogv1.GetStatusResponse) bool) error {
	ctx, cancel := context.WithTimeout(ctx, problemTimeout)
	defer cancel()
	problems, isSatisfied := make([][]string, len(h.clients)), make([]bool, len(h.clients))
	var polls sync.WaitGroup
	for index, gatewayClient := range h.clients {
		polls.Go(func() {
			defer cancel()
			isSatisfied[index] = wait.PollUntil(ctx, statusPollInterval, func() bool {
				status, err := gatewayClient.GetStatus(ctx)
				if err == nil {
					problems[index] = status.Problems
				}
				return err == nil && condition(status)
			}) == nil
		})
	}
	polls.Wait()
	if !slices.Contains(isSatisfied, true) {
		return fmt.Errorf("no gateway reported within %s that %s; their problems are %q", problemTimeout, description, problems)
	}
	return nil
}

func isNodeNamed(status *veclogv1.GetStatusResponse, nodeName string) bool {
	return slices.ContainsFunc(status.ProblemDetails, func(problem *veclogv1.Problem) bool { return slices.Contains(problem.Nodes, nodeName) })
}

// waitForProblem holds a fault until a problem names its node.
func (r *faultRunner) waitForProblem(ctx context.Context, kind, nodeName string) error {
	return r.health.waitForStatus(ctx, "a problem names "+nodeName, func(status *veclogv1.GetStatusResponse) bool {
		// Only an upload can lose its acknowledgement.
		return isNodeNamed(status, nodeName) || kind == "storage-lost-ack" && (time.Now().After(r.getEndTime()) || !isFlushOwner(status, nodeName))
	})
}

func isFlushOwner(status *veclogv1.GetStatusResponse, nodeName string) bool {
	return slices.ContainsFunc(status.Collections, func(collection *veclogv1.CollectionStatus) bool {
		return slices.ContainsFunc(collection.Shards, func(shard *veclogv1.ShardStatus) bool { return shard.FlushNode == nodeName })
	})
}

// waitUntilCleared waits for a status in which the named nodes answer and no problem names them.
func (h *healthChecker) waitUntilCleared(ctx context.Context, nodeNames ...string) error {
	return h.waitForStatus(ctx, fmt.Sprintf("no problem names %v", nodeNames), func(status *veclogv1.GetStatusResponse) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *veclogv1.NodeStatus) bool {
			return slices.Contains(nodeNames, node.Name) && (node.Error != "" || isNodeNamed(status, node.Name))
		})
	})
}

// checkHealthDuring runs scenario with the assertions on each lasting fault, and then requires that every problem clears.
func checkHealthDuring(scenario func(context.Context, *faultRunner) error) func(context.Context, *faultRunner) error {
	return func(ctx context.Context, r *faultRunner) (err error) {
		if r.health, err = newHealthChecker(r.local.GetGRPCAddresses()); err != nil {
			return err
		}
		defer r.health.close()
		if err := scenario(ctx, r); err != nil {
			return err
		}
		var names []string
		for _, node := range r.local.Nodes() {
			names = append(names, node.Name)
		}
		return r.health.waitUntilCleared(ctx, names...)
	}
}
