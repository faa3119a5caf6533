package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/mirror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// mirrorFlags holds the flags of `veclog mirror`.
type mirrorFlags struct {
	config         mirror.Config
	source, target clientFlags
	metricsAddress string
	output         printer
}

func (f *mirrorFlags) register(flags *pflag.FlagSet) {
	f.source.register(flags)
	flags.StringSliceVar(&f.target.config.Addresses, "target-address", nil, "gRPC `host:port` of a gateway of the target's cluster (default: --address, with its key and TLS flags)")
	f.target.registerPrefixedCredentials(flags, "target-")
	schema := &f.config.TargetSchema
	flags.IntVar(&schema.ShardCount, "shard-count", 0, "number of shards of a new target (default: the source's)")
	flags.StringVar((*string)(&schema.VectorType), "vector-type", "", "vector type of a new target (default: the source's)")
	flags.StringToStringVar(&schema.AttributeTypes, "attribute-types", nil, "declared attributes of a new target, as comma-separated `name=type` (default: the source's)")
	flags.IntVar(&f.config.PartCount, "parallel", mirror.DefaultPartCount, "number of parallel readers, at most the source's shard count; a checkpoint keeps its number")
	flags.BoolVar(&f.config.UntilCaughtUp, "until-caught-up", false, "exit once the target has every write that was acknowledged before the start")
	flags.StringVar(&f.config.SwitchAlias, "switch-alias", "", "once caught up, stop the source's writes, copy the last of them, promote the target, point this `alias` and the source's others to it, and exit")
	flags.DurationVar(&f.config.FenceTimeout, "fence-timeout", mirror.DefaultFenceTimeout, "cancel a switch that has stopped the source's writes for this long")
	flags.StringVar(&f.metricsAddress, "metrics-address", "", "serve Prometheus metrics at /metrics on this `host:port`")
	flags.BoolVar(&f.output.useJSON, "json", false, "print the result as one line of JSON")
}

func (f *mirrorFlags) buildConfig(flags *pflag.FlagSet) (config mirror.Config, err error) {
	config = f.config
	switch {
	case config.PartCount < 1 || config.FenceTimeout <= 0:
		return config, fmt.Errorf("--parallel is %d and --fence-timeout is %s, expected positive values", config.PartCount, config.FenceTimeout)
	case flags.Changed("shard-count") && config.TargetSchema.ShardCount < 1:
		return config, fmt.Errorf("--shard-count is %d, expected a positive value", config.TargetSchema.ShardCount)
	case flags.Changed("switch-alias") && !backend.CollectionNamePattern.MatchString(config.SwitchAlias):
		return config, fmt.Errorf("--switch-alias is %q, expected a match of %s", config.SwitchAlias, backend.CollectionNamePattern)
	}
	f.source.config.ConnectionsPerGateway = transferConnectionCount
	if config.Source, err = f.source.getConfig(); err != nil {
		return config, err
	}
	if config.Target, err = f.target.getConfig(); err != nil {
		return config, fmt.Errorf("target: %w", err)
	}
	config.Target.Timeout, config.Target.ConnectionsPerGateway = config.Source.Timeout, transferConnectionCount
	// The source's key is never sent to another address.
	if len(config.Target.Addresses) == 0 {
		config.Target.Addresses = config.Source.Addresses
		config.Target.APIKey, config.Target.TLS = cmp.Or(config.Target.APIKey, config.Source.APIKey), cmp.Or(config.Target.TLS, config.Source.TLS)
	}
	return config, nil
}

func newMirrorCommand() *cobra.Command {
	var flags mirrorFlags
	command := &cobra.Command{
		Use: "mirror SOURCE TARGET", Short: "Keep a collection equal to another one, in this or another cluster", Args: requireArguments,
		Long: "Copy the rows of SOURCE, which needs a tombstone retention, into TARGET, and then follow its changes.\n" +
			"A missing TARGET is created. It refuses other writers until --switch-alias or `veclog collection promote`.\n" +
			"Run the same command again to resume after any interruption.",
		Example: "  veclog mirror photos photos --address eu-gateway:7401 --target-address us-gateway:7401\n" +
			"  veclog mirror photos_v1 photos_v2 --shard-count 256 --switch-alias photos",
	}
	flags.register(command.Flags())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := flags.buildConfig(command.Flags())
		if err != nil {
			return err
		}
		config.SourceName, config.TargetSchema.Name = arguments[0], arguments[1]
		config.Logger, flags.output.writer = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)), command.OutOrStdout()
		return runMirror(command.Context(), config, flags.metricsAddress, &flags.output)
	}
	return command
}

func runMirror(ctx context.Context, config mirror.Config, metricsAddress string, output *printer) error {
	m := mirror.New(config)
	if metricsAddress != "" {
		server, err := serveMirrorMetrics(m, metricsAddress, config.Logger)
		if err != nil {
			return fmt.Errorf("--metrics-address: %w", err)
		}
		defer server.Close()
	}
	logCtx, stopLogging := context.WithCancel(ctx)
	defer stopLogging()
	go m.LogProgress(logCtx)
	err := m.Run(ctx)
	copiedCount := m.GetProgress().CopiedCount
	result := map[string]any{"copied_count": copiedCount, "switched_alias": config.SwitchAlias}
	switch {
	case err == nil && config.SwitchAlias != "":
		return output.printMessage(result, "Copied %d changes, and switched %s to %s. The source is retired; drop it after 5 minutes, for which it recognizes resent writes.",
			copiedCount, config.SwitchAlias, config.TargetSchema.Name)
	case err == nil:
		return output.printMessage(result, "Copied %d changes. %s has caught up, and stays a standby until `veclog collection promote`.", copiedCount, config.TargetSchema.Name)
	case ctx.Err() != nil && errors.Is(err, context.Canceled) && !config.UntilCaughtUp && config.SwitchAlias == "":
		return output.printMessage(result, "Stopped after %d changes. Run the same command to resume.", copiedCount)
	}
	return err
}

func serveMirrorMetrics(m *mirror.Mirror, address string, logger *slog.Logger) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	registry, routes := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.RegisterMetrics(registry)
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: routes, ReadHeaderTimeout: client.DefaultTimeout}
	logger.Info("serving metrics", "address", listener.Addr().String())
	go func() { _ = server.Serve(listener) }() // It ends with the server's Close.
	return server, nil
}
