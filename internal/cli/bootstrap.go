package cli

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/metanode/membership"
)

func newBootstrapCommand() *cobra.Command {
	config := metastore.Config{Logger: slog.New(slog.DiscardHandler)}
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Form a new cluster from running meta nodes",
		Long: "Form a new cluster from running meta nodes. Run it once, with every meta node in --meta-endpoints.\n" +
			"On an existing cluster it only prints the cluster ID.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			clusterID, err := membership.Bootstrap(ctx, config)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Cluster %s is bootstrapped.\n", clusterID)
			return nil
		},
	}
	command.Flags().StringSliceVar(&config.Endpoints, "meta-endpoints", nil, "the --etcd-client-address of every meta node (required)")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the meta nodes")
	bindNodeCredentials(command, &config)
	cobra.CheckErr(command.MarkFlagRequired("meta-endpoints"))
	return command
}
