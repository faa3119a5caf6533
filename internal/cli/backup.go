package cli

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/backup"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func newBackupCommand() *cobra.Command {
	var config backup.Config
	command := &cobra.Command{
		Use: "backup", Short: "Copy a running cluster's collections and aliases to a directory or S3, and verify the copy", Args: requireArguments,
		Example: "  veclog backup --address 127.0.0.1:7401 --to file:///backup/veclog",
	}
	targetURL := command.Flags().String("to", "", "file:// or s3:// `URL` that is empty or holds this cluster's earlier backups (required)")
	command.Flags().IntVar(&config.Concurrency, "concurrency", 8, "number of shards that are copied at once; with S3, each spools up to 4 GiB in the temporary directory")
	command.Flags().BoolVar(&config.AllowsNewTarget, "new-target", false, "start again in an emptied directory that has held this cluster's backups; otherwise that counts as unmounted")
	command.MarkFlagsOneRequired("to")
	return bindTransferAction(command, func(ctx context.Context, c *client.Client, output *printer, _ []string) (err error) {
		if config.Concurrency < 1 {
			return fmt.Errorf("--concurrency is %d, expected at least 1", config.Concurrency)
		}
		if config.Target, err = objectstore.Open(*targetURL, nil); err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		if location, err := url.Parse(*targetURL); err == nil && location.Scheme == "file" {
			config.TargetDirectory = filepath.Clean(location.Path)
		}
		progress := newByteProgress("Backing up")
		config.Source, config.OnProgress = c, func(size int64) { _ = progress.Add64(size) }
		report, err := backup.Run(ctx, config)
		if _ = progress.Finish(); err != nil {
			return err
		}
		printWarnings(report.Warnings)
		table := [][]any{{"COLLECTION", "BYTES", "COPIED BYTES", "COMPLETE AS OF"}}
		for _, result := range report.Collections {
			table = append(table, []any{result.Name, result.SizeBytes, result.CopiedBytes, formatCompletionTime(&result.CompleteAsOf)})
		}
		if report.IsNewTarget {
			table = append(table, nil, []any{"The target was empty, so this backup has started a new one."})
		}
		return output.printResult(report, append(table, nil, []any{report.Name + " is complete and verified."})...)
	})
}
