package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/internal/admin/quorumrecovery"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

type recoverOptions struct {
	meta           metastore.Config
	objectStoreURL string
	undropName     string
	acceptDataLoss bool
	ambiguousRows  quorumrecovery.AmbiguousRowPolicy
}

func newRecoverCommand() *cobra.Command {
	var options recoverOptions
	command := &cobra.Command{
		Use:   "recover COLLECTION",
		Short: "Rebuild a collection whose log has lost its quorum",
		Long: "Rebuild a collection whose log has lost its quorum, from the object store and the surviving log replicas.\n" +
			"Without --accept-data-loss it only reports what may be lost. Restart every log node that still has its disk first.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("as") && !backend.CollectionNamePattern.MatchString(options.undropName) {
				return fmt.Errorf("--as is %q, expected a match of %s", options.undropName, backend.CollectionNamePattern)
			}
			if policy := options.ambiguousRows; policy != "" && policy != quorumrecovery.WriteAmbiguousRows && policy != quorumrecovery.SkipAmbiguousRows {
				return fmt.Errorf("--ambiguous-rows is %q, expected skip or write", policy)
			}
			return options.run(command.Context(), command.OutOrStdout(), arguments[0])
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.meta.Endpoints, "meta-endpoints", nil, "client addresses of the meta nodes (required)")
	flags.StringVar(&options.objectStoreURL, "object-store", "", "URL of the cluster's object store (required)")
	flags.StringVar(&options.undropName, "as", "", "recover the last unsealed drop of COLLECTION instead, and give it this `name`")
	flags.BoolVar(&options.acceptDataLoss, "accept-data-loss", false, "replace the collection, giving up the writes that only absent replicas hold")
	flags.StringVar((*string)(&options.ambiguousRows), "ambiguous-rows", "",
		"`action` for rows of old log disks that may be older or newer than those of the object store: skip or write (default: stop)")
	bindNodeCredentials(command, &options.meta)
	cobra.CheckErr(command.MarkFlagRequired("meta-endpoints"))
	cobra.CheckErr(command.MarkFlagRequired("object-store"))
	return command
}

func (o *recoverOptions) run(ctx context.Context, output io.Writer, name string) (err error) {
	cluster := quorumrecovery.Cluster{Connections: rpc.NewPool(o.meta.DialOptions...), AmbiguousRows: o.ambiguousRows}
	defer cluster.Connections.Close()
	if cluster.Objects, err = objectstore.Open(o.objectStoreURL, nil); err != nil {
		return err
	}
	if cluster.Meta, err = metastore.Open(ctx, o.meta); err != nil {
		return err
	}
	defer cluster.Meta.Close()
	if cluster.Catalog, err = cluster.Meta.OpenCatalog(ctx); err != nil {
		return err
	}
	// At a lower version, a flush node could be rolled back during the recovery to a release that ignores its fence. That node
	// would complete a drop of the collection without the unflushed rows.
	if cluster.Catalog.GetState().FeatureVersion < feature.Minimum {
		return metastore.ErrOutdatedCluster
	}
	var plan *quorumrecovery.Plan
	if o.undropName != "" {
		plan, err = cluster.PlanDropRecovery(ctx, name, o.undropName)
	} else {
		plan, err = cluster.PlanRecovery(ctx, name)
	}
	switch {
	case err != nil:
		return err
	case !plan.IsNeeded():
		fmt.Fprintf(output, "Every shard of collection %q has a quorum. Nothing was changed.\n", name)
		return nil
	case !o.acceptDataLoss:
		return errors.Join(printRecoveryPlan(output, plan), errors.New("nothing was changed; pass --accept-data-loss to recover"))
	}
	if plan, err = cluster.Recover(ctx, plan); err != nil {
		return err
	}
	fmt.Fprintf(output, "Recovered collection %q with the new ID %s. Earlier position tokens are invalid.\n", plan.Collection.Name, shard.FormatCollectionID(plan.Collection.Id))
	return printRecoveryPlan(output, plan)
}

func printRecoveryPlan(output io.Writer, plan *quorumrecovery.Plan) error {
	if plan.Interrupted {
		fmt.Fprintln(output, "An interrupted recovery has frozen the collection.")
	}
	if plan.HistoryConflict != "" {
		fmt.Fprintln(output, "The object store has rows that the logs or the metadata lack. They are kept, and the logs' other rows follow them as later writes.")
	}
	for _, node := range plan.AbsentNodes {
		fmt.Fprintf(output, "Log node %s did not answer: %v\n", node.Name, node.Err)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tCHECKPOINT\tLAST POSITION\tLOG SOURCE\tCOMMITTED")
	lostQuorumCount := 0
	for _, s := range plan.Shards {
		if !s.HasQuorum {
			lostQuorumCount++
			var sources []string
			for _, source := range s.ListSources() {
				sources = append(sources, path.Join(source.Node, source.Quarantine))
			}
			fmt.Fprintf(table, "%d\t%d\t%d\t%s\t%d\n", s.Index, s.Checkpoint, s.LastPosition, cmp.Or(strings.Join(sources, ","), "-"), s.CommittedPosition)
		}
	}
	fmt.Fprintf(table, "%d of %d shards lost their quorum. Their acknowledged writes after LAST POSITION, if any, are not recovered.\n", lostQuorumCount, len(plan.Shards))
	fmt.Fprintln(table, "Kept positions after COMMITTED may hold unacknowledged writes in place of acknowledged ones.")
	return table.Flush()
}
