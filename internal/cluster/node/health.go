package node

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/health/sensor"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	// reportTimeout leaves half of a gateway's timeout for the answer.
	reportTimeout = 500 * time.Millisecond
	// objectStoreProbeInterval bounds the requests that an open status page causes.
	objectStoreProbeInterval = 2 * time.Second
	objectStoreProbeTimeout  = 5 * time.Second
)

// HealthReporter returns a part of the node's observations, at the latest when ctx ends. It runs only while a
// gateway answers a status request.
type HealthReporter func(ctx context.Context) *nodepb.NodeHealth

type healthChecks struct {
	mutex           sync.Mutex
	reporters       []HealthReporter
	readinessChecks []func(context.Context) error
}

// AddHealthReporter adds a source of the node's observations.
func (r *Runtime) AddHealthReporter(reporter HealthReporter) {
	r.checks.mutex.Lock()
	defer r.checks.mutex.Unlock()
	r.checks.reporters = append(r.checks.reporters, reporter)
}

// AddReadinessCheck makes /readyz fail while check does.
func (r *Runtime) AddReadinessCheck(check func(context.Context) error) {
	r.checks.mutex.Lock()
	defer r.checks.mutex.Unlock()
	r.checks.readinessChecks = append(r.checks.readinessChecks, check)
}

func (r *Runtime) runReadinessChecks(ctx context.Context) error {
	r.checks.mutex.Lock()
	checks := r.checks.readinessChecks
	r.checks.mutex.Unlock()
	for _, check := range checks {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return nil
}

// ReportUnreachableNodes adds to the observations which nodes of roles do not answer this node.
func (r *Runtime) ReportUnreachableNodes(roles ...string) {
	r.AddHealthReporter(func(ctx context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{UnreachableNodes: r.ListUnreachableNodes(ctx, roles...)}
	})
}

// ListUnreachableNodes returns the live nodes of roles that do not answer this node before ctx ends.
func (r *Runtime) ListUnreachableNodes(ctx context.Context, roles ...string) []string {
	return SelectConcurrently(r.listLiveNodes(roles...), func(name string) bool {
		connection, err := r.Connect(name)
		return err != nil || !rpc.PingNode(ctx, connection)
	})
}

// ReportObjectStore adds the result of probe to the observations.
func (r *Runtime) ReportObjectStore(probe func(context.Context) error) {
	store := &sensor.Probe{Run: func() error {
		ctx, cancel := context.WithTimeout(context.Background(), objectStoreProbeTimeout)
		defer cancel()
		return probe(ctx)
	}}
	r.AddHealthReporter(func(ctx context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{ObjectStore: store.Measure(ctx, objectStoreProbeInterval)}
	})
}

// listLiveNodes selects all roles if none is given.
func (r *Runtime) listLiveNodes(roles ...string) (names []string) {
	state := r.Catalog.GetState()
	for name, registration := range state.Nodes {
		if state.LiveNodes[name] && (len(roles) == 0 || slices.Contains(roles, registration.Role)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// SelectConcurrently returns the names that satisfy isSelected, in order.
func SelectConcurrently(names []string, isSelected func(name string) bool) []string {
	selected := make([]string, len(names))
	var calls sync.WaitGroup
	for index, name := range names {
		calls.Go(func() {
			if isSelected(name) {
				selected[index] = name
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(selected, func(name string) bool { return name == "" })
}

// GetHealth implements nodepb.MonitorServer.
func (s *monitorService) GetHealth(ctx context.Context, _ *nodepb.GetHealthRequest) (*nodepb.NodeHealth, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	r := s.runtime
	r.checks.mutex.Lock()
	reporters := r.checks.reporters
	r.checks.mutex.Unlock()
	parts := make(chan *nodepb.NodeHealth, len(reporters))
	for _, report := range reporters {
		go func() { parts <- report(ctx) }()
	}
	metadata := r.Meta.GetHealth()
	observed := &nodepb.NodeHealth{
		IsUnready: !r.ready.Load(), IsMetadataUnreachable: !metadata.Reachable, IsMetadataDiverged: metadata.ForeignCluster || metadata.RevisionRegressed,
		HasRecentReadPanic: r.Panics.HasRecentPanic(),
	}
	if err := r.Security.GetReloadError(); err != nil {
		observed.CredentialsError = strings.ToValidUTF8(err.Error(), "?")
	}
	for range reporters {
		proto.Merge(observed, <-parts)
	}
	return observed, nil
}
