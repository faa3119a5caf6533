// Package coordinator is the meta role: a member of the embedded etcd cluster and, when elected, the
// coordinator that places shards. Neither is on the path of an insert or a search.
package coordinator

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/metamember"
	"github.com/gunnarsen-visual/veclog/internal/node"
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
	member, err := metamember.Start(ctx, metamember.Config{Etcd: etcdConfig, Endpoints: runtime.MetaEndpoints, Logger: runtime.Logger})
	if err != nil {
		return err
	}
	defer member.Close()
	registerEtcdMetrics(runtime.Metrics, member.Member)
	if err := runtime.ConnectMeta(ctx); err != nil {
		return err
	}
	if err := runtime.Serve(); err != nil {
		return err
	}

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		newCoordinator(runtime, config).run(ctx)
		return nil
	})
	tasks.Go(func() error {
		member.DefragmentPeriodically(ctx, runtime.Logger)
		return nil
	})
	tasks.Go(func() error {
		select {
		case <-member.Server.StopNotify():
			return errors.New("the etcd member stopped")
		case <-ctx.Done():
			return nil
		}
	})
	return tasks.Wait()
}
