package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
)

const maxNodesPerRole = 256

func newDevCommand() *cobra.Command {
	var config devcluster.Config
	var loadSample bool
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine, one process per node",
		Long: "Run a whole cluster on loopback, one process per node, until SIGINT or SIGTERM.\n" +
			"The same --data-dir reopens the same data and nodes; a larger node count adds nodes.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			return ignoreInterruption(ctx, runDevCluster(ctx, command.OutOrStdout(), config, loadSample))
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of all data, log files and cluster.json (required)")
	flags.StringVar(&config.HTTPAddress, "http-address", "127.0.0.1:7400", "HTTP/JSON address of the first gateway; port 0 picks a free port")
	flags.StringVar(&config.GRPCAddress, "grpc-address", "127.0.0.1:7401", "gRPC address of the first gateway; port 0 picks a free port")
	flags.Var((*nodeCount)(&config.MetaNodeCount), "meta-nodes", "number of meta nodes (default 3)")
	flags.Var((*nodeCount)(&config.LogNodeCount), "log-nodes", "number of log nodes (default 3)")
	flags.Var((*nodeCount)(&config.QueryNodeCount), "query-nodes", "number of query nodes (default 2)")
	flags.Var((*nodeCount)(&config.FlushNodeCount), "flush-nodes", "number of flush nodes (default 2)")
	flags.Var((*nodeCount)(&config.GatewayCount), "gateways", "number of gateways (default 1)")
	flags.StringVar(&config.ObjectStore, "object-store", "", "file:// or s3:// URL (default: the objects directory in --data-dir)")
	flags.Var(&config.MemoryLimit, "memory-limit", "memory divided among all nodes (default: 70% of the machine's)")
	flags.StringSliceVar(&config.Zones, "zones", nil, "zones assigned in turn to the nodes of each role")
	flags.BoolVar(&config.NoRestart, "no-restart", false, "leave a node down when it exits")
	flags.BoolVar(&config.FaultInjection, "fault-injection", false, "accept fault rules on every node's admin address; for tests only")
	config.Security.RegisterFlags(flags)
	flags.BoolVar(&loadSample, "sample", false, "load a sample collection and demonstrate an insert and a search")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	command.MarkFlagsMutuallyExclusive("sample", "security-dir")
	return command
}

func runDevCluster(ctx context.Context, output io.Writer, config devcluster.Config, loadSample bool) error {
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	nodes := cluster.Nodes()
	grpcAddress, httpAddress := cluster.GetGRPCAddresses()[0], cluster.GetHTTPAddresses()[0]
	scheme := "http"
	if config.Security.Directory != "" {
		scheme = "https"
	}
	fmt.Fprintf(output, "veclog is ready with %d nodes. Press Ctrl-C to stop.\n  HTTP  %s://%s\n  gRPC  %s\n  Logs  %s\n",
		len(nodes), scheme, httpAddress, grpcAddress, filepath.Dir(nodes[0].LogFile))
	if loadSample {
		if err := runSample(ctx, output, grpcAddress, httpAddress); err != nil && ctx.Err() == nil {
			return fmt.Errorf("sample: %w", err)
		}
	}
	<-ctx.Done()
	return nil
}

// nodeCount is a flag value that stays zero, which means the default, only if the flag is absent.
type nodeCount int

func (n *nodeCount) String() string { return strconv.Itoa(int(*n)) }

func (*nodeCount) Type() string { return "int" }

func (n *nodeCount) Set(text string) error {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > maxNodesPerRole {
		return fmt.Errorf("expected an integer from 1 to %d", maxNodesPerRole)
	}
	*n = nodeCount(count)
	return nil
}
