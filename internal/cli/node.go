package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode"
	"github.com/gunnarsen-visual/veclog/internal/gateway"
	"github.com/gunnarsen-visual/veclog/internal/lognode"
	"github.com/gunnarsen-visual/veclog/internal/metanode/coordinator"
	"github.com/gunnarsen-visual/veclog/internal/querynode"
)

// minProcessorCounts holds the roles whose GOMAXPROCS follows their load. The others gain nothing, and a query node
// needs every core for each search. A log node's WAL writer and file preparation can each block one processor.
var minProcessorCounts = map[string]int{metapb.RoleGateway: 2, metapb.RoleLog: 3, metapb.RoleMeta: 2}

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node ROLE",
		Short: "Run one node",
		// An unknown role is reported instead of the flags that follow it.
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(_ *cobra.Command, arguments []string) error {
			return fmt.Errorf("role is %q, expected meta, log, query, flush or gateway", strings.Join(arguments, " "))
		},
	}
	command.AddCommand(
		newRoleCommand(metapb.RoleMeta, "Store metadata in embedded etcd and place shards", coordinator.DefaultConfig(), coordinator.Run),
		newRoleCommand(metapb.RoleLog, "Replicate the shard logs", lognode.DefaultConfig(), lognode.Run),
		newRoleCommand(metapb.RoleQuery, "Serve searches from growing and sealed segments", querynode.DefaultConfig(), querynode.Run),
		newRoleCommand(metapb.RoleFlush, "Seal log ranges into the object store", flushnode.DefaultConfig(), flushnode.Run),
		newRoleCommand(metapb.RoleGateway, "Serve the public gRPC and HTTP API", gateway.DefaultConfig(), gateway.Run),
	)
	return command
}

// roleConfig is a pointer to a role's Config.
type roleConfig[Config any] interface {
	*Config
	RegisterFlags(*pflag.FlagSet)
}

func newRoleCommand[Config any, Pointer roleConfig[Config]](
	role, summary string, config Config, runRole func(context.Context, *node.Runtime, Config) error,
) *cobra.Command {
	nodeConfig := node.Config{Role: role}
	command := &cobra.Command{
		Use:   role,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			devcluster.ExitWithSupervisor()
			runtime, err := node.Open(nodeConfig)
			if err != nil {
				return err
			}
			runtime.ConfigureGarbageCollector()
			if count := minProcessorCounts[role]; count > 0 {
				go processors.FollowLoad(command.Context(), count)
			}
			if role == metapb.RoleQuery {
				processors.AddSpareProcessors()
			}
			err = runUntilRestartRequest(command.Context(), runtime, func(ctx context.Context) error { return runRole(ctx, runtime, config) })
			if runtime.Close(); errors.Is(err, errRestartRequested) {
				return replaceProcess()
			}
			return err
		},
	}
	nodeConfig.RegisterFlags(command.Flags())
	Pointer(&config).RegisterFlags(command.Flags())
	return command
}

// ignoreInterruption drops the error of a server that was asked to stop while it was starting.
func ignoreInterruption(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
