// Package faults delays, hangs and fails named operations of a running node, for tests and benchmarks.
// A node has an Injector only when it is started with --fault-injection.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// Action is the effect of a Rule.
type Action string

const (
	// Delay blocks the operation for Rule.Delay.
	Delay Action = "delay"
	// Hang blocks the operation until the rule is removed.
	Hang Action = "hang"
	// Fail returns ErrInjected.
	Fail Action = "fail"
	// NoSpace returns an error that wraps both ErrInjected and syscall.ENOSPC.
	NoSpace Action = "no_space"
	// Crash sends SIGKILL to the process.
	Crash Action = "crash"
	// Panic panics with ErrInjected.
	Panic Action = "panic"
)

var actions = []Action{Delay, Hang, Fail, NoSpace, Crash, Panic}

// ErrInjected is wrapped by every injected error.
var ErrInjected = errors.New("injected fault")

// Rule applies an action to the operations that it matches.
type Rule struct {
	// Point matches every fault point with this prefix, such as "objectstore.put".
	Point string `json:"point"`
	// Subject matches every object name, file name or peer address that contains it.
	Subject string        `json:"subject,omitempty"`
	Action  Action        `json:"action"`
	Delay   time.Duration `json:"delay_ns,omitempty"`
	// Probability is the share of matching operations that are affected. Zero means all.
	Probability float64 `json:"probability,omitempty"`
}

func (r Rule) matches(point, subject string) bool {
	return strings.HasPrefix(point, r.Point) && strings.Contains(subject, r.Subject) &&
		(r.Probability == 0 || rand.Float64() < r.Probability)
}

type ruleSet struct {
	rules    []Rule
	replaced chan struct{}
}

// Injector holds the active rules. The zero value has none, and a nil Injector never injects.
type Injector struct {
	current atomic.Pointer[ruleSet]
}

// SetRules replaces all rules, and releases the operations whose Hang rule was removed.
func (i *Injector) SetRules(rules ...Rule) {
	if previous := i.current.Swap(&ruleSet{slices.Clone(rules), make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// Inject applies every rule that matches point and subject, in order.
func (i *Injector) Inject(ctx context.Context, point, subject string) error {
	if i == nil {
		return nil
	}
	set := i.current.Load()
	if set == nil {
		return nil
	}
	for _, rule := range set.rules {
		if !rule.matches(point, subject) {
			continue
		}
		if err := i.applyRule(ctx, rule); err != nil {
			return fmt.Errorf("%s %q: %w", point, subject, err)
		}
	}
	return nil
}

func (i *Injector) applyRule(ctx context.Context, rule Rule) error {
	switch rule.Action {
	case Delay:
		return wait.Sleep(ctx, rule.Delay)
	case Hang:
		return i.waitForRemoval(ctx, rule)
	case NoSpace:
		return fmt.Errorf("%w: %w", ErrInjected, syscall.ENOSPC)
	case Crash:
		if err := syscall.Kill(os.Getpid(), syscall.SIGKILL); err != nil {
			return err
		}
		select {}
	case Panic:
		panic(ErrInjected)
	default:
		return ErrInjected
	}
}

func (i *Injector) waitForRemoval(ctx context.Context, rule Rule) error {
	for set := i.current.Load(); slices.Contains(set.rules, rule); set = i.current.Load() {
		select {
		case <-set.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
