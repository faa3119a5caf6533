package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// OutcomeWindow is the period over which nodes count successes and failures.
	OutcomeWindow = 10 * time.Second

	warningFailureShare  = 0.01
	criticalFailureShare = 0.5
)

var methodClasses = map[string]requestClass{"Insert": writes, "Update": writes, "Delete": writes, "Search": reads, "BatchSearch": reads, "Get": reads, "Scan": reads, "Count": reads}

// ListMethods returns the API methods whose outcomes a gateway reports.
func ListMethods() []string { return slices.Sorted(maps.Keys(methodClasses)) }

// addRequestImpacts runs after the other impacts are known, because they may explain the failures.
func (d *diagnosis) addRequestImpacts() {
	// unexplainedCause is that of the first method without an explanation. One problem lists all such methods.
	var unexplainedCause string
	for _, method := range ListMethods() {
		var callCount, failureCount uint64
		var gateways []string
		var lastError string
		for _, node := range d.Nodes {
			for _, outcomes := range node.Report.GetOutcomes() {
				if outcomes.Operation != method {
					continue
				}
				callCount, failureCount = callCount+outcomes.SuccessCount+outcomes.FailureCount, failureCount+outcomes.FailureCount
				if outcomes.FailureCount > 0 {
					gateways, lastError = append(gateways, node.Name), outcomes.LastError
				}
			}
		}
		if failureCount == 0 || float64(failureCount) < warningFailureShare*float64(callCount) {
			continue
		}
		observed := impact{description: fmt.Sprintf("%d of %d %s calls failed in the last %s", failureCount, callCount, method, OutcomeWindow)}
		if float64(failureCount) >= criticalFailureShare*float64(callCount) {
			observed.severity = Critical
		}
		explanations := d.listFindingsThatFail(methodClasses[method])
		if len(explanations) > 0 {
			addImpact(explanations, observed)
			continue
		}
		explanations = d.listFaultsOnPath(methodClasses[method], gateways)
		if len(explanations) == 0 && unexplainedCause == "" {
			unexplainedCause = fmt.Sprintf("calls fail on %s: %s", strings.Join(gateways, ", "), lastError)
		} else {
			observed.description += ", most recently with: " + lastError
		}
		addImpact(d.explainBy(explanations, unexplainedCause, gateways...), observed)
	}
}

// listFaultsOnPath returns the faults of gateways if each has one. Otherwise it returns those of the nodes that serve
// class and still hold shards, because calls can fail until a failover is complete.
func (d *diagnosis) listFaultsOnPath(class requestClass, gateways []string) []*finding {
	if faults := d.listFaults(gateways...); len(faults) == len(gateways) {
		return faults
	}
	names := d.listNodeNames(metapb.RoleLog)
	if class == reads {
		names = append(names, d.listNodeNames(metapb.RoleQuery)...)
	}
	return slices.DeleteFunc(d.listFaults(names...), func(f *finding) bool {
		return !slices.ContainsFunc(f.impacts, func(scoped *scopedImpact) bool { return scoped.shardCount > 0 })
	})
}

func (d *diagnosis) listFindingsThatFail(class requestClass) []*finding {
	return slices.DeleteFunc(slices.Clone(d.findings), func(f *finding) bool {
		return !slices.ContainsFunc(f.impacts, func(scoped *scopedImpact) bool { return scoped.failingClass == class })
	})
}

// addPanicImpacts reports the reads that have met a bug. The node keeps serving, so that is no fault of it.
func (d *diagnosis) addPanicImpacts() {
	for _, node := range d.Nodes {
		if node.Report.GetHasRecentReadPanic() {
			addImpact(d.explainBy(nil, "a read has panicked on "+node.Name+" within the last hour", node.Name),
				impact{description: "such reads fail with an internal error; report the stack in the node's log as a bug"})
		}
	}
}
