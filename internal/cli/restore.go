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
	"github.com/gunnarsen-visual/veclog/internal/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/restore"
)

func newRestoreCommand() *cobra.Command {
	var config restore.Config
	var sourceURL string
	command := &cobra.Command{
		Use: "restore", Short: "Load another cluster's object store into an empty cluster", Args: requireArguments,
		Example: "  veclog restore --address 127.0.0.1:7401 --from file:///backup/objects",
	}
	flags := command.Flags()
	flags.StringVar(&sourceURL, "from", "", "file:// or s3:// `URL` of the object store to read (required)")
	flags.BoolVar(&config.Resume, "resume", false, "write into collections that already have rows, to complete an interrupted restore")
	flags.IntVar(&config.Concurrency, "concurrency", 16, "number of shards that load at once; each uses up to about 150 MiB")
	command.MarkFlagsOneRequired("from")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, _ []string) (err error) {
		if config.Concurrency < 1 {
			return fmt.Errorf("--concurrency is %d, expected at least 1", config.Concurrency)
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
	config.OnMissingSchema = func(collectionID uint64) {
		fmt.Fprintf(os.Stderr, "veclog: skipping collection ID %016x: its schema.json is missing, which is expected only after a drop\n", collectionID)
	}
	results, err := restore.Run(ctx, config)
	_ = progress.Finish()
	if err != nil {
		return err
	}
	table := [][]any{{"COLLECTION", "ROWS", "NEW ID"}}
	for _, result := range results {
		table = append(table, []any{result.Name, result.RowCount, result.ID})
	}
	return output.printResult(map[string]any{"collections": results}, table...)
}
