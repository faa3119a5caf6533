// Package coordinator is the meta role: a member of the embedded etcd cluster and, when elected, the
// coordinator that places shards. Neither is on the path of an insert or a search.
package coordinator

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/metanode/membership"
)

// Run runs a meta node until ctx ends.
func Run(ctx context.Context, runtime *node.Runtime, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	etcdConfig, err := config.buildEtcdConfig(runtime.Config)
	if err != nil {
		return err
	}
	etcdConfig.Security = runtime.Security
	if _, err := runtime.Security.ResolveListenAddress(etcdConfig.PeerListenAddress); err != nil {
		return fmt.Errorf("--etcd-peer-address: %w", err)
	}
	member, err := membership.Start(ctx, membership.Config{
		Etcd: etcdConfig, DirectoryID: runtime.DirectoryID, Endpoints: runtime.MetaEndpoints, TrustsDisk: bool(config.TrustsDisk), RequestRestart: runtime.RequestRestart,
		Logger: runtime.Logger, DialOptions: runtime.Security.GetDialOptions(),
	})
	if err != nil {
		return err
	}
	defer member.Close()
	registerEtcdMetrics(runtime.Metrics, member.GetEtcd)

	tasks, ctx := errgroup.WithContext(ctx)
	monitor := newHealthMonitor(ctx, runtime, member)
	runtime.AddHealthReporter(monitor.reportHealth)
	runtime.AddReadinessCheck(monitor.checkReadiness)
	go monitor.probeDiskPeriodically(ctx)
	tasks.Go(func() error { return member.Maintain(ctx, runtime.SetReady) })
	tasks.Go(func() error { return runCoordinator(ctx, runtime, config) })
	return tasks.Wait()
}

func runCoordinator(ctx context.Context, runtime *node.Runtime, config Config) error {
	if err := runtime.ConnectMeta(ctx); err != nil {
		return err
	}
	// Revoking the lease while the local etcd member still runs lets another coordinator start at once.
	defer runtime.Meta.Close()
	runtime.LogReplicaCount = config.Policy.LogReplicaCount
	runtime.ReportUnreachableNodes(calledRoles...)
	if err := runtime.Serve(); err != nil {
		return err
	}
	newCoordinator(runtime, config).run(ctx)
	return nil
}
