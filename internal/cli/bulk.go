package cli

import (
	"context"
	"fmt"
	"os"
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
		Use: "import COLLECTION FILE", Short: "Insert the rows of a JSON Lines, Parquet, Arrow or NumPy file", Args: requireArguments,
		Long: "Insert the rows of a .jsonl, .parquet, .arrow or .npy file, or of a directory of them, into an existing collection.\n\n" +
			"Every column other than the key and the vector becomes an attribute. If a key repeats, its last row wins.\n" +
			"The import stops at the first invalid row, after writing every row before it.",
		Example: "  veclog import photos photos.parquet --key-column id --vector-column embedding\n  veclog import photos embeddings.npy --keys-file keys.txt",
	}
	var options bulk.ImportOptions
	flags := command.Flags()
	flags.StringVar(&options.KeyColumn, "key-column", "", "`column` of string or integer keys; empty for none (default \""+rowfile.KeyColumn+"\", if it exists)")
	flags.StringVar(&options.VectorColumn, "vector-column", rowfile.VectorColumn, "`column` of vectors")
	flags.StringSliceVar(&options.IgnoredColumns, "ignore-columns", nil, "comma-separated `columns` that do not become attributes")
	flags.StringVar(&options.KeysFile, "keys-file", "", "text `file` with one key per line for a file without keys (default: each row's index)")
	flags.StringVar(&options.KeyPrefix, "key-prefix", "", "`text` that precedes every key")
	flags.BoolVar(&options.ReplacesRows, "replace", false, "let a file without keys replace the stored rows whose keys equal its row indexes")
	flags.Int64Var(&options.SkipRowCount, "skip-rows", 0, "number of rows to skip at the start of the file, to continue an earlier import")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		if options.SkipRowCount < 0 {
			return fmt.Errorf("--skip-rows is %d, expected at least 0", options.SkipRowCount)
		}
		collection, err := c.DescribeCollection(ctx, arguments[0])
		if err != nil {
			return err
		}
		options.HasNoKeyColumn = options.KeyColumn == "" && flags.Changed("key-column")
		// An explicitly empty --key-prefix was the first spelling of --replace.
		options.ReplacesRows = options.ReplacesRows || options.KeyPrefix == "" && flags.Changed("key-prefix")
		options.ReportIndexKeys = func() {
			fmt.Fprintf(os.Stderr, "The input has no keys, so each row's index is its key, starting with %q.\n", rowfile.FormatIndexKey(options.KeyPrefix, options.SkipRowCount))
		}
		display := newProgressDisplay()
		options.ReportProgress, options.ReportRetry = display.showProgress, display.showRetry
		rowCount, err := bulk.ImportFile(ctx, c, collection, arguments[1], options)
		return display.showResult(output, "Imported", rowCount, err)
	})
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export COLLECTION FILE", Short: "Write all rows to a JSON Lines, Parquet or Arrow file", Args: requireArguments,
		Long: "Write all rows to a .jsonl, .parquet or .arrow file, which is replaced only once the export is complete.\n\n" +
			"The file holds one consistent view of each shard, with every write acknowledged before the export began.",
	}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		collection, err := c.DescribeCollection(ctx, arguments[0])
		if err != nil {
			return err
		}
		display := newProgressDisplay()
		rowCount, err := bulk.ExportFile(ctx, c, collection, arguments[1], bulk.ExportOptions{ReportProgress: display.showProgress, ReportRetry: display.showRetry})
		return display.showResult(output, "Exported", rowCount, err)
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
	d.retryLines.Do(func() {
		d.clearBar()
		fmt.Fprintln(os.Stderr, "Retrying:", err)
	})
}

func (d *progressDisplay) showResult(output *printer, action string, rowCount int64, err error) error {
	d.clearBar()
	if err != nil {
		return err
	}
	return output.printMessage(map[string]int64{"row_count": rowCount}, "%s %s %s in %.1f s (%s).",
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
