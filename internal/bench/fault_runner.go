package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// FaultEvent is one injected fault.
type FaultEvent struct {
	Kind         string  `json:"kind"`
	Node         string  `json:"node"`
	StartSeconds float64 `json:"start_s"`
	// EndSeconds is the time at which the node was ready again.
	EndSeconds float64 `json:"end_s"`
	// The latencies are maxima from StartSeconds to the first fault that starts after EndSeconds,
	// rounded to sampling intervals.
	AckMaxMs      float64 `json:"ack_max_ms"`
	SearchMaxMs   float64 `json:"search_max_ms"`
	FindableMaxMs float64 `json:"findable_max_ms"`
}

func (e FaultEvent) String() string {
	return fmt.Sprintf("%s %s, %.1f to %.1f s: max ack %.0f ms, search %.0f ms, findable %.0f ms",
		e.Kind, e.Node, e.StartSeconds, e.EndSeconds, e.AckMaxMs, e.SearchMaxMs, e.FindableMaxMs)
}

// faultRunner injects faults into the temporary cluster of a trial. It is safe for concurrent use.
type faultRunner struct {
	*trial
	local *devcluster.Cluster
	rules *ruleReconciler
	// health is nil unless the scenario checks the status.
	health *healthChecker
	// mutex guards trial.faults.
	mutex sync.Mutex
}

func (c *Config) validateScenario() error {
	if c.scenario == nil {
		return nil
	}
	if len(c.Cluster.Addresses) > 0 {
		return errors.New("--address is set, but this workload injects faults only into its own temporary cluster")
	}
	if c.Cluster.Secure {
		return errors.New("--secure is set, but this workload injects faults only into a cluster without TLS")
	}
	for _, kind := range c.FaultKinds {
		if _, ok := faultKinds[kind]; !ok {
			return fmt.Errorf("--fault-kinds has %q, expected one of %v", kind, listFaultKinds())
		}
	}
	for _, role := range c.FaultRoles {
		if !slices.Contains(roles, role) {
			return fmt.Errorf("--fault-roles has %q, expected one of %v", role, roles)
		}
	}
	return errors.Join(checkRange("fault-start", c.FaultStart, 0, c.Duration), checkRange("fault-duration", c.FaultDuration, time.Millisecond, 24*time.Hour))
}

// runScenario returns once every fault is healed.
func (r *trial) runScenario(ctx context.Context) error {
	local := r.cluster.local
	rules := &ruleReconciler{local: local, active: map[int]rulesByNode{}, installed: map[string]int{}}
	reconcileCtx, stopReconciling := context.WithCancel(ctx)
	var reconcilers sync.WaitGroup
	for _, node := range local.Nodes() {
		reconcilers.Go(func() { rules.reconcileNode(reconcileCtx, node.Name) })
	}
	err := r.config.scenario(ctx, &faultRunner{trial: r, local: local, rules: rules})
	stopReconciling()
	reconcilers.Wait()
	if err != nil {
		return err
	}
	if len(r.faults) == 0 {
		return errors.New("no fault was injected; check --duration, --fault-kinds and --fault-roles")
	}
	for _, node := range local.Nodes() {
		err = errors.Join(err, faults.SetRules(ctx, node.AdminAddress))
	}
	return cmp.Or(r.cluster.checkHealth(), err)
}

func (r *faultRunner) getEndTime() time.Time { return r.start.Add(r.config.Duration) }

// listKinds returns the selected kinds of fault that apply to role.
func (r *faultRunner) listKinds(role string) []string {
	return slices.DeleteFunc(slices.Clone(r.config.FaultKinds), func(kind string) bool {
		return kind == corruptIndexKind && !r.config.HasIndex || !slices.Contains(r.config.FaultRoles, role) || !slices.Contains(faultKinds[kind].roles, role)
	})
}

// runNodeFault injects a fault for duration and returns once the node is ready again.
func (r *faultRunner) runNodeFault(ctx context.Context, kind string, node devcluster.Node, duration time.Duration, random *rand.Rand) error {
	isChecked := r.health.isChecked(kind, duration)
	err := r.recordFault(ctx, kind, node.Name, duration, func(ctx context.Context, hold func() error) error {
		holdUntilReported := func() error {
			if err := hold(); err != nil || !isChecked {
				return err
			}
			return r.waitForProblem(ctx, kind, node.Name)
		}
		if err := faultKinds[kind].run(fault{r, node, random, holdUntilReported}, ctx); err != nil {
			return err
		}
		return r.local.WaitUntilReady(ctx, node.Name)
	})
	if err != nil || !isChecked {
		return err
	}
	return r.health.waitUntilCleared(ctx, node.Name)
}

// recordFault calls run, whose hold argument waits for duration or until the load ends.
func (r *faultRunner) recordFault(ctx context.Context, kind, subject string, duration time.Duration, run func(ctx context.Context, hold func() error) error) error {
	ctx, cancel := context.WithTimeout(ctx, duration+setupTimeout)
	defer cancel()
	event := FaultEvent{Kind: kind, Node: subject, StartSeconds: time.Since(r.start).Seconds()}
	fmt.Fprintf(r.progress, "%s inject %s %s\n", time.Now().Format("15:04:05.000"), kind, subject)
	err := run(ctx, func() error { return sleepUntil(ctx, time.Now().Add(min(duration, time.Until(r.getEndTime())))) })
	event.EndSeconds = time.Since(r.start).Seconds()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faults = append(r.faults, event)
	if err != nil {
		return fmt.Errorf("fault %s of %s: %w", kind, subject, err)
	}
	fmt.Fprintf(r.progress, "%s healed %s %s\n", time.Now().Format("15:04:05.000"), kind, subject)
	return nil
}

// attributeDelays sorts events by start time and sets their latencies.
func attributeDelays(events []FaultEvent, samples []Sample) []FaultEvent {
	// A sample taken this soon after a fault starts holds no request that the fault delayed noticeably.
	const toleranceSeconds = 0.02
	slices.SortFunc(events, func(a, b FaultEvent) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	for index := range events {
		event, windowEnd := &events[index], math.Inf(1)
		if next := slices.IndexFunc(events, func(other FaultEvent) bool { return other.StartSeconds > event.EndSeconds }); next >= 0 {
			windowEnd = events[next].StartSeconds
		}
		for _, sample := range samples {
			if end := sample.ElapsedSeconds - toleranceSeconds; end > event.StartSeconds && end <= windowEnd {
				event.AckMaxMs = max(event.AckMaxMs, sample.Ack.Max)
				event.SearchMaxMs = max(event.SearchMaxMs, sample.Search.Max)
				event.FindableMaxMs = max(event.FindableMaxMs, sample.Findable.Max)
			}
		}
	}
	return events
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return wait.Sleep(ctx, time.Until(deadline))
}
