package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
)

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "snapshot", Short: "Create, list, delete and schedule snapshots", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newCreateSnapshotCommand(),
		bindClientAction(&cobra.Command{Use: "list [COLLECTION]", Short: "List snapshots and dropped collections", Args: requireArguments}, listSnapshots),
		bindClientAction(&cobra.Command{Use: "delete COLLECTION NAME", Short: "Delete a snapshot", Args: requireArguments}, deleteSnapshot),
		newScheduleCommand(),
	)
	return command
}

func getOptionalArgument(arguments []string, index int) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return ""
}

func newCreateSnapshotCommand() *cobra.Command {
	command := &cobra.Command{Use: "create COLLECTION [NAME]", Short: "Pin every acknowledged write, without copying data", Args: requireArguments}
	retention := command.Flags().Duration("retention", 0, "time after which the snapshot is deleted (default: never)")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		snapshot, err := c.CreateSnapshot(ctx, arguments[0], client.SnapshotOptions{Name: getOptionalArgument(arguments, 1), Retention: *retention})
		if err != nil {
			return err
		}
		return output.printResult(snapshot, buildSnapshotTable(snapshot)...)
	})
}

func listSnapshots(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	snapshots, err := c.ListSnapshots(ctx, getOptionalArgument(arguments, 0))
	if err != nil {
		return err
	}
	return output.printResult(map[string]any{"snapshots": snapshots}, buildSnapshotTable(snapshots...)...)
}

func buildSnapshotTable(snapshots ...client.Snapshot) [][]any {
	table := [][]any{{"COLLECTION", "NAME", "KIND", "CREATED", "EXPIRES", "BYTES", "COLLECTION ID"}}
	for _, snapshot := range snapshots {
		expiry := "never"
		if snapshot.ExpireTime != nil {
			expiry = snapshot.ExpireTime.Format(time.RFC3339)
		}
		table = append(table, []any{
			snapshot.Collection, snapshot.Name, snapshot.Kind, snapshot.CreateTime.Format(time.RFC3339), expiry, snapshot.SizeBytes, snapshot.CollectionID,
		})
	}
	return table
}

func deleteSnapshot(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	if err := c.DeleteSnapshot(ctx, arguments[0], arguments[1]); err != nil {
		return err
	}
	return output.printMessage(struct{}{}, "Deleted snapshot %s of collection %s.", arguments[1], arguments[0])
}

func newScheduleCommand() *cobra.Command {
	var requested client.SnapshotSchedule
	command := &cobra.Command{
		Use: "schedule COLLECTION", Short: "Print, set or remove a collection's snapshot schedule", Args: requireArguments,
		Example: "  veclog snapshot schedule photos --interval 1h --retention 48h",
	}
	flags := command.Flags()
	flags.DurationVar(&requested.Interval, "interval", 0, "time between snapshots")
	flags.DurationVar(&requested.Retention, "retention", 0, "time for which each is kept, 1 to 256 times --interval")
	isRemoval := flags.Bool("remove", false, "stop taking snapshots; existing ones keep their expiry")
	command.MarkFlagsRequiredTogether("interval", "retention")
	command.MarkFlagsMutuallyExclusive("interval", "remove")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		if flags.Changed("interval") && requested.Interval == 0 {
			return errors.New("--interval is 0s, expected at least 1s; --remove removes the schedule")
		}
		if flags.Changed("interval") || *isRemoval {
			if err := c.SetSnapshotSchedule(ctx, arguments[0], requested); err != nil {
				return err
			}
		}
		schedule, err := c.GetSnapshotSchedule(ctx, arguments[0])
		if err != nil {
			return err
		}
		if schedule.Interval == 0 {
			return output.printMessage(struct{}{}, "Collection %s has no snapshot schedule.", arguments[0])
		}
		return output.printMessage(map[string]string{"interval": formatJSONDuration(schedule.Interval), "retention": formatJSONDuration(schedule.Retention)},
			"Collection %s gets a snapshot every %s, and keeps each for %s.", arguments[0], schedule.Interval, schedule.Retention)
	})
}

func printShardProgress(copiedShardCount, shardCount int) {
	fmt.Fprintf(os.Stderr, "veclog: %d of %d shards are copied; the cluster continues if this command is interrupted\n", copiedShardCount, shardCount)
}
