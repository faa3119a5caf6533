package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/internal/bench"
)

// benchBallastBytes is allocated and never touched. It raises the garbage collector's heap target, so that the
// load generator does not collect hundreds of times a second while its live heap is small.
const benchBallastBytes = 256 << 20

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench WORKLOAD",
		Short: "Measure a workload and check every answer",
		Long: "Run a workload on a temporary cluster, or on the cluster at --address, and check every answer.\n" +
			"The exit status is non-zero if an answer is wrong or the run is incomplete.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	asJSON := command.PersistentFlags().Bool("json", false, "print each report as one line of JSON")
	for _, workload := range bench.ListWorkloads() {
		var connection clientFlags
		subcommand := &cobra.Command{
			Use: workload.Name, Short: workload.Summary, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				clientConfig, err := connection.getConfig()
				if err != nil {
					return err
				}
				workload.Config.Cluster.TLS, workload.Config.Cluster.APIKey = clientConfig.TLS, clientConfig.APIKey
				workload.Config.HandlePhaseReport = func(report *bench.Report) error {
					report.Workload = workload.Name
					return printBenchReport(command.OutOrStdout(), report, *asJSON)
				}
				defer runtime.KeepAlive(make([]byte, benchBallastBytes))
				report, err := workload.Run(command.Context(), command.ErrOrStderr())
				return errors.Join(err, printBenchReport(command.OutOrStdout(), report, *asJSON))
			},
		}
		workload.RegisterFlags(subcommand.Flags())
		connection.registerCredentials(subcommand.Flags())
		subcommand.Flags().SortFlags = false
		command.AddCommand(subcommand)
	}
	command.AddCommand(&cobra.Command{
		Use: "merge FILE...", Short: "Combine the --json reports of generators that shared a --collection", Args: requireArguments,
		RunE: func(command *cobra.Command, paths []string) error {
			reports, err := bench.MergeReportFiles(paths)
			for _, report := range reports {
				err = errors.Join(err, printBenchReport(command.OutOrStdout(), report, *asJSON))
			}
			return err
		},
	}, newFloorCommand())
	return command
}

func newFloorCommand() *cobra.Command {
	var config bench.FloorConfig
	command := &cobra.Command{
		Use: "floor", Short: "Time five small round trips between machines and one sync, and print JSON", Args: cobra.NoArgs,
		Long: "Measure the latency that the machines add to every probe. Start one process with --listen-address on each machine,\n" +
			"and others with --peers and --sync-peers during a workload. The floor is the total's p99 plus one query node's median search.",
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			if config.ListenAddress != "" {
				listener, err := net.Listen("tcp", config.ListenAddress)
				if err != nil {
					return fmt.Errorf("--listen-address: %w", err)
				}
				return ignoreInterruption(ctx, bench.ServeFloor(ctx, listener, config.Directory))
			}
			report, err := bench.MeasureFloor(ctx, config)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		},
	}
	config.RegisterFlags(command.Flags())
	command.MarkFlagsMutuallyExclusive("listen-address", "peers")
	return command
}

// printBenchReport prints report unless it is nil, and returns an error if it holds a violation.
func printBenchReport(output io.Writer, report *bench.Report, asJSON bool) (err error) {
	if report == nil {
		return nil
	}
	if asJSON {
		err = json.NewEncoder(output).Encode(report)
	} else {
		err = report.WriteText(output)
	}
	if report.ViolationCount > 0 {
		return fmt.Errorf("%d violations, starting with %s", report.ViolationCount, report.Violations[:min(1, len(report.Violations))])
	}
	return err
}
