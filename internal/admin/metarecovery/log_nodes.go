package metarecovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

const (
	// logStartTimeout allows a log node to notice the meta quorum, to restart after a rebuild, and to check its disk.
	logStartTimeout = 30 * time.Second
	// verificationTimeout allows a started log node to act on a declaration.
	verificationTimeout = 10 * time.Second
)

// listCurrentNodes omits the nodes that are drained and absent, and the earlier processes of replaced ones.
func listCurrentNodes(state *metastore.CatalogState, role string) []string {
	return slices.DeleteFunc(state.ListNodeNames(role), func(name string) bool { return state.IsDrainedAndAbsent(name) || state.GetSuccessor(name) != nil })
}

// askLogNodes declares lostNames, which may be empty, to the log nodes with the given names. It returns the answers by name.
func (c *Cluster) askLogNodes(ctx context.Context, state *metastore.CatalogState, names, lostNames []string) map[string]*peerpb.StartProgress {
	connections := rpc.NewPool(c.Meta.DialOptions...)
	defer connections.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answers := map[string]*peerpb.StartProgress{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() {
			connection, err := connections.Get(rpc.Identity{ClusterID: state.ClusterID, NodeName: name}, state.Nodes[name].Address)
			if err != nil {
				return
			}
			progress, err := peerpb.NewPeerClient(connection).DeclareLost(ctx, &peerpb.DeclareLostRequest{Nodes: lostNames})
			if status.Code(err) == codes.Unimplemented {
				progress = &peerpb.StartProgress{State: "running an earlier release"}
			} else if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			answers[name] = progress
		})
	}
	calls.Wait()
	return answers
}

// planLogNodes sets plan.LostLogNodes. state may be nil.
func (c *Cluster) planLogNodes(ctx context.Context, current *survey, state *metastore.CatalogState, plan *Plan) error {
	if plan.state = state; state == nil {
		return nil
	}
	plan.LostLogNodes = slices.DeleteFunc(slices.Clone(plan.declaredNodes), func(name string) bool { return state.Nodes[name].GetRole() != metapb.RoleLog })
	if len(plan.LostLogNodes) == 0 {
		return nil
	}
	var runningNames []string
	if plan.Action == Rebuild {
		// Without a meta quorum, a log node shows that it runs with its disk by offering its copy of the metadata.
		runningNames = slices.DeleteFunc(slices.Clone(plan.LostLogNodes), func(name string) bool { return !current.hasOfferedCopy(name) })
	} else {
		runningNames = slices.Collect(maps.Keys(c.askLogNodes(ctx, state, plan.LostLogNodes, nil)))
	}
	if len(runningNames) > 0 {
		return fmt.Errorf("log node %s answers, so it is not lost", slices.Min(runningNames))
	}
	plan.Risks = append(plan.Risks, fmt.Sprintf("If a remaining log disk is an old copy or has lost its last write, the acknowledged writes that only %s holds are lost. "+
		"Otherwise no write is lost.", strings.Join(plan.LostLogNodes, " or ")))
	return nil
}

// resumeLogNodes needs a meta quorum, without which no log node starts. It returns a sentence for each remaining log node that
// has not completed its start, and fails if one still waits for an undeclared node.
func (c *Cluster) resumeLogNodes(ctx context.Context, plan *Plan) (notes []string, err error) {
	names := slices.DeleteFunc(listCurrentNodes(plan.state, metapb.RoleLog), func(name string) bool { return slices.Contains(plan.LostLogNodes, name) })
	var answers map[string]*peerpb.StartProgress
	// A process from before a rebuild is about to restart, and then forgets the declaration.
	isPending := func(name string) bool {
		return !answers[name].GetIsComplete() || answers[name].CatalogRevision < plan.lineage.GetGeneration()
	}
	deadline := time.Now().Add(logStartTimeout)
	if err := wait.PollUntil(ctx, pollInterval, func() bool {
		answers = c.askLogNodes(ctx, plan.state, names, plan.LostLogNodes)
		isStarting := func(name string) bool { return isPending(name) && len(answers[name].GetAwaitedNodes()) == 0 }
		if limit := time.Now().Add(verificationTimeout); !slices.ContainsFunc(names, isStarting) && limit.Before(deadline) {
			deadline = limit
		}
		return !slices.ContainsFunc(names, isPending) || time.Now().After(deadline)
	}); err != nil {
		return nil, fmt.Errorf("the meta nodes have a quorum, but the log nodes have not completed their starts; run this command again: %w", err)
	}
	for _, name := range names {
		awaited := answers[name].GetAwaitedNodes()
		switch undeclared := slices.DeleteFunc(slices.Clone(awaited), func(name string) bool { return slices.Contains(plan.LostLogNodes, name) }); {
		case len(undeclared) > 0:
			return nil, fmt.Errorf("log node %s still waits for %s; start them, or name them too", name, strings.Join(undeclared, " and "))
		case len(awaited) > 0:
			notes = append(notes, fmt.Sprintf("Log node %s has shards that lack a majority without %s. Start those nodes with their disks, or else run `veclog recover`.",
				name, strings.Join(awaited, " and ")))
		case isPending(name):
			notes = append(notes, fmt.Sprintf("Log node %s is %s. If it waits for a lost node later, run this command again.", name, describeLogNode(answers[name])))
		}
	}
	return notes, nil
}

// describeLogNode takes nil for a node that has not answered.
func describeLogNode(progress *peerpb.StartProgress) string {
	switch {
	case progress == nil:
		return stateSilent
	case len(progress.AwaitedNodes) > 0:
		return "waiting for " + strings.Join(progress.AwaitedNodes, " and ")
	default:
		return progress.State
	}
}

// hasOfferedCopy is false for a log node that runs on an empty disk.
func (s *survey) hasOfferedCopy(logNodeName string) bool {
	for _, description := range s.descriptions {
		if slices.ContainsFunc(description.Offers, func(offer *metapb.MetadataOffer) bool {
			return offer.LogNode == logNodeName && offer.Copy.GetRevision() > 0
		}) {
			return true
		}
	}
	return false
}
