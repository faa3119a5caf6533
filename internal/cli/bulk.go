package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/bulk"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import COLLECTION INPUT...", Short: "Insert the rows of JSON Lines, Parquet, Arrow or NumPy files", Args: requireArguments,
		Long: "Insert the rows of .jsonl (also .gz or .zst), .parquet, .arrow or .npy files into an existing collection.\n" +
			"An input is a file, a directory or a glob, local or below an s3:// URL, or - for standard input.\n\n" +
			"Every column other than the key, the vector and the version becomes an attribute. If a key repeats, its highest version or else its last row wins.\n" +
			"The import stops at the first invalid row, after writing every row before it.\n" +
			"A repeated import skips the rows that an earlier import of the same input wrote, so later deletes and updates stay in effect.\n" +
			"If it cannot prove which those are, it stops before writing and names the flags that decide.",
		Example: "  veclog import photos photos.parquet --key-column id --vector-column embedding\n  veclog import photos embeddings.npy --keys-file keys.txt\n  veclog import photos 's3://backfill/2026/**/*.parquet'",
	}
	var options bulk.ImportOptions
	flags := command.Flags()
	flags.StringVar(&options.KeyColumn, "key-column", "", "`column` of string or integer keys; empty for none (default \""+rowfile.KeyColumn+"\", if it exists)")
	flags.StringVar(&options.VectorColumn, "vector-column", rowfile.VectorColumn, "`column` of vectors")
	flags.StringVar(&options.VersionColumn, "version-column", "", "`column` of the rows' versions; empty for none (default \"version\", if the file also has the column \"attributes\")")
	flags.StringVar(&options.Condition, "condition", "", conditionFlagUsage)
	flags.StringVar(&options.VectorBytes, "vector-bytes", "", "`type` whose little-endian bytes the vector column holds: float16, bfloat16 or float32")
	flags.StringSliceVar(&options.IgnoredColumns, "ignore-columns", nil, "comma-separated `columns` that do not become attributes")
	flags.StringVar(&options.KeysFile, "keys-file", "", "text `file` with one key per line for a file without keys (default: each row's index)")
	flags.StringVar(&options.KeyPrefix, "key-prefix", "", "`text` that precedes every key")
	flags.BoolVar(&options.ReplacesRows, "replace", false, "let a file without keys replace the stored rows whose keys equal its row indexes")
	flags.StringVar(&options.Format, "format", "", "`extension` that replaces that of every input, such as parquet or jsonl.gz (default for standard input: jsonl)")
	skipRowCount := flags.Int64("skip-rows", 0, "count this `number` of rows at the start of the input as written, and write all others; 0 writes every row again (default: skip the rows that earlier imports of the input wrote)")
	flags.StringVar(&options.UnacknowledgedRows, "unacknowledged-rows", "", "`action` for rows that an interrupted import may have written, and that differ from the stored rows: skip or write (default: stop and name them)")
	flags.StringVar(&options.AmbiguousRows, "ambiguous-rows", "", "`action` for rows that earlier imports have sent in another order, form or collection: skip or write (default: stop and name the first)")
	// continued is the collection of an import that the command continues by itself.
	var continued *client.Collection
	bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		if *skipRowCount < 0 {
			return fmt.Errorf("--skip-rows is %d, expected at least 0", *skipRowCount)
		} else if flags.Changed("skip-rows") {
			options.SkipRowCount = skipRowCount
		}
		for flag, action := range map[string]string{"unacknowledged-rows": options.UnacknowledgedRows, "ambiguous-rows": options.AmbiguousRows} {
			if !slices.Contains([]string{"", bulk.SkipRows, bulk.WriteRows}, action) {
				return fmt.Errorf("--%s is %q, expected skip or write", flag, action)
			}
		}
		collection, err := describeTransferTarget(ctx, c, arguments[0])
		if err != nil {
			return err
		}
		if continued != nil {
			// The flags were meant for the imports before this command.
			collection, options.SkipRowCount, options.UnacknowledgedRows = *continued, nil, ""
		}
		continued = &collection
		options.HasNoKeyColumn = options.KeyColumn == "" && flags.Changed("key-column")
		options.HasNoVersionColumn = options.VersionColumn == "" && flags.Changed("version-column")
		display := newProgressDisplay()
		options.ReportProgress, options.ReportRetry, options.ReportNotice = display.showProgress, display.showRetry, display.showNotice
		if cacheDirectory, err := os.UserCacheDir(); err == nil {
			options.CheckpointDirectory = filepath.Join(cacheDirectory, "veclog", "imports")
		} else {
			options.CheckpointErr = err
		}
		result, err := bulk.Import(ctx, c, collection, arguments[1:], options)
		return display.showResult(output, "Imported", result.WrittenRowCount, result.SkippedRowCount, err)
	})
	runOnce := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// Each run has a new client, and so a new producer. It fences the last one, and looks up its unacknowledged rows.
		for {
			if err := runOnce(command, arguments); !errors.Is(err, bulk.ErrOverloadAfterInterruption) {
				return err
			}
			fmt.Fprintf(os.Stderr, "Continuing from the checkpoint, because %v.\n", bulk.ErrOverloadAfterInterruption)
		}
	}
	return command
}

// describeTransferTarget keeps name, because an API key may cover an alias and not its target. The ID selects the target in each call.
func describeTransferTarget(ctx context.Context, c *client.Client, name string) (client.Collection, error) {
	collection, err := c.DescribeCollection(ctx, name)
	collection.Name = name
	return collection, err
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export COLLECTION DESTINATION", Short: "Write rows to JSON Lines, Parquet or Arrow files", Args: requireArguments,
		Long: "Write all rows to a .jsonl (also .gz or .zst), .parquet or .arrow file. A local file is replaced once the export is complete; an S3 object never is.\n" +
			"A destination that ends with a slash, or is an empty directory, gets part files. It can be an s3:// URL.\n\n" +
			"The export holds one consistent view of each shard, with every write acknowledged before it began. With --filter, it is a scan.\n" +
			"It has the versions of the live rows, and omits tombstones.",
		Example: "  veclog export photos photos.parquet\n  veclog export photos s3://exports/photos/ --format jsonl.zst",
	}
	var options bulk.ExportOptions
	command.Flags().StringVar(&options.Format, "format", "", "`extension` that selects the format (default: that of the file, or parquet for part files)")
	command.Flags().StringVar(&options.Filter, "filter", "", "CEL `expression` that selects the rows")
	partSizeText := command.Flags().String("part-size", "256MiB", "`size` of the keys, vectors and attributes in one part file")
	command.PreRunE = func(*cobra.Command, []string) error {
		if options.Filter == "" && command.Flags().Changed("filter") {
			return errors.New("--filter is empty, expected a CEL expression; omit the flag to export every row")
		}
		return nil
	}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		partSize, err := humanize.ParseBytes(*partSizeText)
		if err != nil || partSize == 0 {
			return fmt.Errorf("--part-size is %q, expected a positive size such as 256MiB", *partSizeText)
		}
		collection, err := describeTransferTarget(ctx, c, arguments[0])
		if err != nil {
			return err
		}
		display := newProgressDisplay()
		options.MaxPartSize, options.ReportProgress, options.ReportRetry = int64(min(partSize, math.MaxInt64)), display.showProgress, display.showRetry
		options.ReportNotice = display.showNotice
		rowCount, err := bulk.Export(ctx, c, collection, arguments[1], options)
		return display.showResult(output, "Exported", rowCount, 0, err)
	})
}

const (
	progressStepCount    = 10_000
	progressLineInterval = 10 * time.Second
)

// progressDisplay writes to standard error: a bar on a terminal, and otherwise a line at intervals.
type progressDisplay struct {
	startTime                 time.Time
	isTerminal                bool
	bar                       *progressbar.ProgressBar
	progressLines, retryLines rate.Sometimes
}

func newProgressDisplay() *progressDisplay {
	d := &progressDisplay{startTime: time.Now(), isTerminal: term.IsTerminal(int(os.Stderr.Fd()))}
	d.progressLines.Interval, d.retryLines.Interval = progressLineInterval, progressLineInterval
	if d.isTerminal {
		d.bar = progressbar.NewOptions(progressStepCount, progressbar.OptionSetWriter(os.Stderr),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetWidth(20))
	}
	return d
}

func (d *progressDisplay) showProgress(progress bulk.Progress) {
	description := fmt.Sprintf("%s rows, %s", humanize.Comma(progress.RowCount), d.formatRate(progress.RowCount))
	if d.isTerminal {
		d.bar.Describe(description)
		// A full bar would stop updating. A failure to draw does not affect the transfer.
		_ = d.bar.Set(min(int(progress.Fraction*progressStepCount), progressStepCount-1))
	} else if time.Since(d.startTime) >= progressLineInterval {
		d.progressLines.Do(func() { fmt.Fprintf(os.Stderr, "%.0f%%: %s\n", 100*min(progress.Fraction, 1), description) })
	}
}

func (d *progressDisplay) showRetry(err error) {
	d.retryLines.Do(func() { d.showNotice(fmt.Sprint("Retrying: ", err)) })
}

func (d *progressDisplay) showNotice(text string) {
	d.clearBar()
	fmt.Fprintln(os.Stderr, text)
}

func (d *progressDisplay) showResult(output *printer, action string, rowCount, skippedRowCount int64, err error) error {
	d.clearBar()
	if err != nil {
		return err
	}
	counts := map[string]int64{"row_count": rowCount}
	if skippedRowCount > 0 {
		counts["skipped_row_count"] = skippedRowCount
	}
	return output.printMessage(counts, "%s %s %s in %.1f s (%s).",
		action, humanize.Comma(rowCount), english.PluralWord(int(rowCount), "row", ""), time.Since(d.startTime).Seconds(), d.formatRate(rowCount))
}

func (d *progressDisplay) clearBar() {
	if d.isTerminal {
		_ = d.bar.Clear()
	}
}

func (d *progressDisplay) formatRate(rowCount int64) string {
	return humanize.Comma(int64(float64(rowCount)/time.Since(d.startTime).Seconds())) + " rows/s"
}
