package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// fault is one fault of one node.
type fault struct {
	*faultRunner
	node   devcluster.Node
	random *rand.Rand
	// hold records the fault and returns when it should be healed.
	hold func() error
}

// faultKind injects a fault, calls hold, and returns once the node has recovered.
type faultKind struct {
	roles []string
	run   func(fault, context.Context) error
}

var (
	logRole        = []string{metapb.RoleLog}
	flushRole      = []string{metapb.RoleFlush}
	storageRoles   = []string{metapb.RoleQuery, metapb.RoleFlush}
	logClientRoles = []string{metapb.RoleGateway, metapb.RoleQuery, metapb.RoleFlush}
	diskRoles      = []string{metapb.RoleLog, metapb.RoleMeta, metapb.RoleQuery}
)

var faultKinds = map[string]faultKind{
	"kill":              {roles, fault.killNode},
	"kill-all":          {storageRoles, fault.killRole},
	"terminate":         {roles, fault.terminateNode},
	"pause":             {roles, fault.pauseNode},
	"partition":         {roles, func(f fault, ctx context.Context) error { return f.partitionNode(ctx, 1, true, true) }},
	"partial-partition": {roles, func(f fault, ctx context.Context) error { return f.partitionNode(ctx, 0.5, true, true) }},
	"broken-log-link":   {logClientRoles, fault.breakLogLink},
	"block-outbound":    {roles, func(f fault, ctx context.Context) error { return f.partitionNode(ctx, 1, true, false) }},
	"block-inbound":     {roles, func(f fault, ctx context.Context) error { return f.partitionNode(ctx, 1, false, true) }},
	"slow-disk":         {logRole, injectRule(faults.Rule{Point: wal.FaultPointSync, Action: faults.Delay, Delay: 500 * time.Millisecond})},
	"failing-disk":      {logRole, injectFatalRule(faults.Rule{Point: wal.FaultPointSync, Action: faults.Fail})},
	"full-disk":         {logRole, injectFatalRule(faults.Rule{Point: wal.FaultPointWrite, Action: faults.NoSpace})},
	"empty-disk":        {diskRoles, fault.emptyDisk},
	"old-disk":          {diskRoles, fault.restoreOldDisk},
	"storage-hang":      {storageRoles, injectRule(faults.Rule{Point: "objectstore.", Action: faults.Hang})},
	"storage-error":     {storageRoles, injectRule(faults.Rule{Point: "objectstore.", Action: faults.Fail, Probability: 0.5})},
	corruptIndexKind:    {storageRoles, fault.corruptIndex},
	"storage-lost-ack":  {flushRole, injectRule(faults.Rule{Point: objectstore.FaultAfterPut, Action: faults.Fail})},
}

func listFaultKinds() []string { return slices.Sorted(maps.Keys(faultKinds)) }

func (f fault) killNode(ctx context.Context) error {
	return errors.Join(f.local.KillNode(f.node.Name), f.hold(), f.local.StartNode(ctx, f.node.Name))
}

func (f fault) killRole(ctx context.Context) (err error) {
	var names []string
	for _, node := range f.local.Nodes(f.node.Role) {
		names, err = append(names, node.Name), errors.Join(err, f.local.KillNode(node.Name))
	}
	return errors.Join(err, f.hold(), f.local.StartNode(ctx, names...))
}

func (f fault) terminateNode(ctx context.Context) error {
	return errors.Join(f.local.StopNode(f.node.Name), f.hold(), f.local.StartNode(ctx, f.node.Name))
}

func (f fault) pauseNode(context.Context) error {
	return errors.Join(f.local.PauseNode(f.node.Name), f.hold(), f.local.ResumeNode(f.node.Name))
}

func (f fault) emptyDisk(ctx context.Context) error {
	return errors.Join(f.local.KillNode(f.node.Name), os.RemoveAll(f.node.DataDirectory), f.hold(), f.local.StartNode(ctx, f.node.Name))
}

// restoreOldDisk copies the node's directory, lets the node run on, and restarts it from the copy.
func (f fault) restoreOldDisk(ctx context.Context) error {
	name, directory, backup := f.node.Name, f.node.DataDirectory, f.node.DataDirectory+".old"
	err := errors.Join(f.local.KillNode(name), os.CopyFS(backup, os.DirFS(directory)), f.local.StartNode(ctx, name), f.hold())
	if err != nil {
		return err
	}
	return errors.Join(f.local.KillNode(name), os.RemoveAll(directory), os.Rename(backup, directory), f.local.StartNode(ctx, name))
}

// partitionNode blocks the node's traffic with a fraction of the other nodes.
func (f fault) partitionNode(ctx context.Context, peerFraction float64, blockOutbound, blockInbound bool) error {
	others := slices.DeleteFunc(f.local.Nodes(), func(node devcluster.Node) bool { return node.Name == f.node.Name })
	var peers []devcluster.Node
	for _, index := range f.random.Perm(len(others))[:int(math.Ceil(peerFraction*float64(len(others))))] {
		peers = append(peers, others[index])
	}
	return f.blockPeers(ctx, peers, blockOutbound, blockInbound)
}

// breakLogLink blocks the node's traffic with one log node.
func (f fault) breakLogLink(ctx context.Context) error {
	logNodes := f.local.Nodes(metapb.RoleLog)
	return f.blockPeers(ctx, logNodes[f.random.IntN(len(logNodes)):][:1], true, true)
}

// blockPeers needs a rule on both nodes for each direction, because only the dialing side of a connection has fault points.
func (f fault) blockPeers(ctx context.Context, peers []devcluster.Node, blockOutbound, blockInbound bool) error {
	rules := rulesByNode{}
	addRules := func(dialer devcluster.Node, point string, listener devcluster.Node) {
		for _, address := range []string{listener.Address, listener.EtcdClientAddress} {
			if address != "" {
				rules[dialer.Name] = append(rules[dialer.Name], faults.Rule{Point: point, Subject: address, Action: faults.Hang})
			}
		}
	}
	blockTraffic := func(sender, receiver devcluster.Node) {
		addRules(sender, faults.NetworkSend, receiver)
		addRules(receiver, faults.NetworkReceive, sender)
	}
	for _, peer := range peers {
		if blockOutbound {
			blockTraffic(f.node, peer)
		}
		if blockInbound {
			blockTraffic(peer, f.node)
		}
	}
	return f.rules.applyDuring(ctx, rules, f.hold)
}

func injectRule(rule faults.Rule) func(fault, context.Context) error {
	return func(f fault, ctx context.Context) error {
		return f.rules.applyDuring(ctx, rulesByNode{f.node.Name: {rule}}, f.hold)
	}
}

// injectFatalRule injects a rule to which the node may respond by exiting, and restarts the node afterwards.
func injectFatalRule(rule faults.Rule) func(fault, context.Context) error {
	return func(f fault, ctx context.Context) error {
		f.cluster.toleratedExitCounts.Store(f.node.Name, f.node.UnexpectedExitCount+1)
		ruleErr, killErr := injectRule(rule)(f, ctx), f.local.KillNode(f.node.Name)
		// An exit that coincides with the kill is checked below, like an earlier one.
		if _, hasExited := errors.AsType[*exec.ExitError](killErr); hasExited {
			killErr = nil
		}
		stopped, err := f.local.GetNode(f.node.Name)
		if err := errors.Join(ruleErr, killErr, err, checkDiskErrorExit(stopped.ExitState)); err != nil {
			return err
		}
		f.cluster.toleratedExitCounts.Store(f.node.Name, stopped.UnexpectedExitCount)
		return f.local.StartNode(ctx, f.node.Name)
	}
}

// checkDiskErrorExit accepts status 1 and the injector's SIGKILL. A panic has status 2.
func checkDiskErrorExit(state *os.ProcessState) error {
	if state == nil || state.ExitCode() == 1 || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL {
		return nil
	}
	return fmt.Errorf("the node ended with %s, expected exit status 1", state)
}
