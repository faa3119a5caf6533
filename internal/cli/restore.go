package cli

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func newRestoreCommand() *cobra.Command {
	var config restore.Config
	var sourceURL, targetStoreURL string
	command := &cobra.Command{
		Use: "restore", Short: "Restore collections from a backup, a snapshot or a cluster's object store", Args: requireArguments,
		Example: "  veclog restore --address 127.0.0.1:7401 --from file:///backup/veclog\n  veclog restore --collection photos --snapshot before-migration --as photos-old",
	}
	flags := command.Flags()
	flags.StringVar(&sourceURL, "from", "", "file:// or s3:// `URL` of a backup or of a cluster's object store; omit it for a snapshot of the target cluster")
	flags.StringVar(&config.Collection, "collection", "", "restore only the collection with this `name`, even if it was dropped")
	flags.StringVar(&config.Snapshot, "snapshot", "", "`name` of the snapshot or backup to restore (default: the newest state of --from)")
	flags.StringVar(&config.TargetName, "as", "", "`name` to give the collection of --collection")
	flags.StringVar(&targetStoreURL, "target-store", "", "`URL` of the target cluster's object store, to write to directly instead of through a gateway")
	flags.BoolVar(&config.Resume, "resume", false, "complete an interrupted restore of the same data")
	flags.BoolVar(&config.AcceptDataLoss, "accept-data-loss", false, "load the intact segments of an incomplete source; rows are missing, and deleted rows can return")
	flags.IntVar(&config.Concurrency, "concurrency", 16, "number of shards that are copied at once")
	command.MarkFlagsOneRequired("from", "snapshot")
	return bindTransferAction(command, func(ctx context.Context, c *client.Client, output *printer, _ []string) (err error) {
		switch err = rejectEmptyFlags(flags, "from", "collection", "snapshot", "as", "target-store"); {
		case err != nil:
			return err
		case config.Concurrency < 1:
			return fmt.Errorf("--concurrency is %d, expected at least 1", config.Concurrency)
		case config.TargetName != "" && config.Collection == "":
			return fmt.Errorf("--as is %q, which requires --collection", config.TargetName)
		case sourceURL == "" && (config.Collection == "" || config.AcceptDataLoss):
			return fmt.Errorf("--snapshot is %q, which without --from requires --collection and excludes --accept-data-loss", config.Snapshot)
		}
		config.Target = c
		report, err := runRestore(ctx, config, sourceURL, targetStoreURL)
		if err != nil {
			return err
		}
		return printRestoreReport(output, report)
	})
}

func runRestore(ctx context.Context, config restore.Config, sourceURL, targetStoreURL string) (report restore.Report, err error) {
	if sourceURL == "" {
		config.OnShardProgress = printShardProgress
		return restore.Run(ctx, config)
	}
	if config.Source, err = objectstore.Open(sourceURL, nil); err != nil {
		return report, fmt.Errorf("--from: %w", err)
	}
	if targetStoreURL != "" {
		if config.TargetStore, err = objectstore.Open(targetStoreURL, nil); err != nil {
			return report, fmt.Errorf("--target-store: %w", err)
		}
	}
	progress := newByteProgress("Restoring")
	defer func() { _ = progress.Finish() }()
	config.OnProgress = func(size int64) { _ = progress.Add64(size) }
	return restore.Run(ctx, config)
}

// newByteProgress is visible only on a terminal.
func newByteProgress(description string) *progressbar.ProgressBar {
	return progressbar.NewOptions(-1,
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionSetDescription(description), progressbar.OptionShowBytes(true),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
}

func printRestoreReport(output *printer, report restore.Report) error {
	table := [][]any{{"COLLECTION", "ROWS", "NEW ID", "COMPLETE AS OF"}}
	for _, result := range report.Collections {
		table = append(table, []any{result.Name, result.RowCount, result.ID, formatCompletionTime(result.CompleteAsOf)})
	}
	for _, alias := range slices.Sorted(maps.Keys(report.Aliases)) {
		table = append(table, nil, []any{fmt.Sprintf("Alias %s names %s.", alias, report.Aliases[alias])})
	}
	printWarnings(report.Warnings)
	if report.CompleteAsOf != nil {
		table = append(table, nil, []any{fmt.Sprintf("The data is complete as of %s: it includes every write acknowledged before then.", formatCompletionTime(report.CompleteAsOf))})
	}
	return output.printResult(report, table...)
}

func formatCompletionTime(completionTime *time.Time) string {
	if completionTime == nil {
		return "not proven"
	}
	return completionTime.Format("2006-01-02T15:04:05.000Z07:00")
}

func printWarnings(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "veclog:", formatCell(warning))
	}
}
