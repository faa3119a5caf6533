package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

const rulePollInterval = 10 * time.Millisecond

// rulesByNode maps a node name to its rules.
type rulesByNode map[string][]faults.Rule

// ruleReconciler keeps the union of the active faults' rules installed, on nodes that pause and restart.
type ruleReconciler struct {
	local *devcluster.Cluster

	mutex sync.Mutex
	// generation increases with each change of active, whose keys are the generations that added them.
	generation int
	active     map[int]rulesByNode
	// installed holds the generation that each node last accepted.
	installed map[string]int
}

// applyDuring installs rules, calls hold once at least one of their nodes has accepted them, and removes them.
// It does not wait for the other nodes, which another fault may have paused or killed.
func (r *ruleReconciler) applyDuring(ctx context.Context, rules rulesByNode, hold func() error) error {
	r.mutex.Lock()
	r.generation++
	generation := r.generation
	r.active[generation] = rules
	r.mutex.Unlock()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.active, generation)
		r.generation++
	}()
	for !r.isInstalledOnAny(rules, generation) {
		if err := sleepUntil(ctx, time.Now().Add(rulePollInterval)); err != nil {
			return fmt.Errorf("no node accepted the fault rules: %w", err)
		}
	}
	return hold()
}

func (r *ruleReconciler) isInstalledOnAny(rules rulesByNode, generation int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name := range rules {
		if r.installed[name] >= generation {
			return true
		}
	}
	return false
}

// reconcileNode sends a node its rules whenever they change or it restarts, until ctx ends. Requests have no
// timeout, so that one to a paused node cannot be applied after a later one.
func (r *ruleReconciler) reconcileNode(ctx context.Context, name string) {
	var installedGeneration, installedPID int
	for sleepUntil(ctx, time.Now().Add(rulePollInterval)) == nil {
		node, err := r.local.GetNode(name)
		rules, generation := r.getRules(name)
		if err != nil || generation == installedGeneration && node.PID == installedPID {
			continue
		}
		if faults.SetRules(ctx, node.AdminAddress, rules...) == nil {
			installedGeneration, installedPID = generation, node.PID
			r.mutex.Lock()
			r.installed[name] = generation
			r.mutex.Unlock()
		}
	}
}

func (r *ruleReconciler) getRules(name string) (rules []faults.Rule, generation int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, active := range r.active {
		rules = append(rules, active[name]...)
	}
	return rules, r.generation
}
