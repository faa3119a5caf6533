package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/internal/admin/metarecovery"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

type declareLostOptions struct {
	cluster        metarecovery.Cluster
	zones          []string
	objectStoreURL string
	acceptDataLoss bool
	timeout        time.Duration
}

func newDeclareLostCommand() *cobra.Command {
	var options declareLostOptions
	command := &cobra.Command{
		Use:   "declare-lost [NODE...]",
		Short: "Let the meta and log nodes continue without a lost zone or lost nodes",
		Long: "Let the meta and log nodes continue without those that are stopped for good. Name them with --zone, or each as a NODE:\n" +
			"the name of a log node, or the name or endpoint of a meta node. A node that runs with an empty disk need not be named.\n" +
			"If most meta disks are lost, the command rebuilds the metadata and keeps the logs.\n" +
			"It needs no gateway and no quorum. Without --accept-data-loss it only reports what it would do, and what is at risk.",
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.run(command.Context(), command.OutOrStdout(), arguments)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.cluster.Meta.Endpoints, "meta-endpoints", nil, "client addresses of the meta nodes, including the lost ones (required)")
	flags.StringSliceVar(&options.zones, "zone", nil, "declare every meta and log node of this `zone` lost")
	flags.StringVar(&options.objectStoreURL, "object-store", "", "URL of the cluster's object store, in which a rebuild reads the manifests and records its generation")
	flags.BoolVar(&options.acceptDataLoss, "accept-data-loss", false, "continue without the changes that only the lost nodes hold")
	flags.DurationVar(&options.timeout, "timeout", 2*time.Minute, "time limit of the recovery, after the report")
	bindNodeCredentials(command, &options.cluster.Meta)
	cobra.CheckErr(command.MarkFlagRequired("meta-endpoints"))
	return command
}

func (o *declareLostOptions) run(ctx context.Context, output io.Writer, declaredNodes []string) (err error) {
	if o.objectStoreURL != "" {
		if o.cluster.Objects, err = objectstore.Open(o.objectStoreURL, nil); err != nil {
			return fmt.Errorf("--object-store: %w", err)
		}
	}
	plan, err := o.cluster.PlanRecovery(ctx, declaredNodes, o.zones)
	if err != nil {
		return err
	}
	switch plan.Action {
	case metarecovery.NoAction:
		if len(plan.LostLogNodes) == 0 {
			fmt.Fprintln(output, "The meta nodes have a quorum, and no log node is named. Nothing was changed. Use `veclog drain` to remove a lost node.")
			return nil
		}
	case metarecovery.EndWaits:
		fmt.Fprintln(output, "Most meta voters have their disks, and can continue without the others.")
	case metarecovery.Rebuild:
		fmt.Fprintf(output, "The metadata must be rebuilt on %s, from the catalog of revision %d and the object store.\n", plan.TargetName, plan.CatalogRevision)
		fmt.Fprintf(output, "These collections keep their IDs and every row of their logs: [%s]\n", strings.Join(plan.CollectionNames, ", "))
	}
	if len(plan.LostLogNodes) > 0 {
		fmt.Fprintf(output, "The other log nodes can continue without %s.\n", strings.Join(plan.LostLogNodes, " and "))
	}
	for _, risk := range plan.Risks {
		fmt.Fprintln(output, "-", risk)
	}
	if !o.acceptDataLoss {
		return errors.New("nothing was changed; pass --accept-data-loss to continue")
	}
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	notes, err := o.cluster.Execute(ctx, plan)
	if err != nil {
		return err
	}
	if plan.Action != metarecovery.NoAction {
		fmt.Fprintln(output, "The meta nodes have a quorum again.")
	}
	if len(plan.LostLogNodes) > 0 && len(notes) == 0 {
		fmt.Fprintln(output, "The other log nodes vote again.")
	}
	for _, note := range notes {
		fmt.Fprintln(output, note)
	}
	if lostNodes := slices.Concat(plan.LostEndpoints, plan.LostLogNodes); len(lostNodes) > 0 {
		fmt.Fprintf(output, "To tolerate another failure, start the lost nodes (%s) with any disks, or add others and drain them.\n", strings.Join(lostNodes, ", "))
	}
	return nil
}
