package cli

import (
	"context"
	"fmt"
	"os"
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
	var sourceURL string
	command := &cobra.Command{
		Use: "restore", Short: "Verify a cluster's object store and load its collections", Args: requireArguments,
		Example: "  veclog restore --address 127.0.0.1:7401 --from file:///backup/objects",
	}
	flags := command.Flags()
	flags.StringVar(&sourceURL, "from", "", "file:// or s3:// `URL` of the object store to read (required)")
	flags.StringVar(&config.Collection, "collection", "", "restore only the collection with this `name`, even if it was dropped")
	flags.StringVar(&config.TargetName, "as", "", "`name` to give the collection of --collection")
	flags.BoolVar(&config.Resume, "resume", false, "complete an interrupted restore of the same data")
	flags.BoolVar(&config.AcceptDataLoss, "accept-data-loss", false, "load the intact segments of an incomplete source; rows are missing, and deleted rows can return")
	flags.IntVar(&config.Concurrency, "concurrency", 16, "number of shards that load at once; each uses up to about 150 MiB")
	command.MarkFlagsOneRequired("from")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, _ []string) (err error) {
		if config.Concurrency < 1 {
			return fmt.Errorf("--concurrency is %d, expected at least 1", config.Concurrency)
		}
		for _, name := range []string{"collection", "as"} {
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty, expected a collection name", name)
			}
		}
		if config.TargetName != "" && config.Collection == "" {
			return fmt.Errorf("--as is %q, which requires --collection", config.TargetName)
		}
		if config.Source, err = objectstore.Open(sourceURL, nil); err != nil {
			return fmt.Errorf("--from: %w", err)
		}
		config.Target = c
		return runRestore(ctx, config, output)
	})
}

func runRestore(ctx context.Context, config restore.Config, output *printer) error {
	progress := progressbar.NewOptions(-1,
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionSetDescription("Restoring"), progressbar.OptionSetItsString("rows"), progressbar.OptionShowIts(),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	config.OnProgress = func(rowCount int) { _ = progress.Add(rowCount) }
	report, err := restore.Run(ctx, config)
	_ = progress.Finish()
	if err != nil {
		return err
	}
	table := [][]any{{"COLLECTION", "ROWS", "NEW ID", "COMPLETE AS OF"}}
	for _, result := range report.Collections {
		table = append(table, []any{result.Name, result.RowCount, result.ID, formatCompletionTime(result.CompleteAsOf)})
	}
	for _, warning := range report.Warnings {
		fmt.Fprintln(os.Stderr, "veclog:", formatCell(warning))
	}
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
