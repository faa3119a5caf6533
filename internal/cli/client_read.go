package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/client"
)

// readFlags selects the writes that a read must include. The default is strong because each command
// is a new process, without the position of the command before it.
type readFlags struct {
	consistency consistencyFlag
	positions   []string
}

func registerReadFlags(flags *pflag.FlagSet) *readFlags {
	f := &readFlags{consistency: "strong"}
	flags.Var(&f.consistency, "consistency", "strong includes every acknowledged write; bounded may be up to 1 s stale")
	flags.StringArrayVar(&f.positions, "position", nil, "position `token` whose writes the result must include; may be repeated")
	return f
}

func (f *readFlags) getOptions() []client.ReadOption {
	options := []client.ReadOption{client.WithPositions(f.positions...)}
	if f.consistency == "strong" {
		options = append(options, client.WithStrongConsistency())
	}
	return options
}

// consistencyFlag implements pflag.Value.
type consistencyFlag string

func (f *consistencyFlag) String() string { return string(*f) }
func (f *consistencyFlag) Type() string   { return "level" }

func (f *consistencyFlag) Set(value string) error {
	if value != "strong" && value != "bounded" {
		return fmt.Errorf("consistency is %q, expected strong or bounded", value)
	}
	*f = consistencyFlag(value)
	return nil
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get COLLECTION KEY...", Short: "Print the rows that exist among the given keys", Args: requireArguments}
	read := registerReadFlags(command.Flags())
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		result, err := c.Get(ctx, arguments[0], arguments[1:], read.getOptions()...)
		if err != nil {
			return err
		}
		return output.printResult(result, appendRows([][]any{rowTableHeader}, result.Rows, output)...)
	})
}

const (
	filterFlagUsage           = "CEL `expression` over attributes and key that a row must satisfy"
	outputAttributesFlagUsage = `comma-separated attributes to print; "" prints none (default: all)`
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "scan COLLECTION", Short: "Print the rows that match a filter", Args: requireArguments,
		Long:    "Print the rows that match a filter. With --limit it prints one page and the cursor of the next. With --json each page is one line.",
		Example: `  veclog scan photos --filter 'attributes.contributor == "c-17"' --order-by created --descending --limit 20`,
	}
	var query client.ScanQuery
	flags := command.Flags()
	flags.StringVar(&query.Filter, "filter", "", filterFlagUsage)
	flags.IntVar(&query.Limit, "limit", 0, "print only one page, of at most this many rows (default: all pages)")
	flags.StringVar(&query.Cursor, "cursor", "", "continue from the `cursor` of an earlier page")
	flags.BoolVar(&query.IncludeVector, "include-vector", false, "also print the vectors")
	flags.StringVar(&query.OrderBy, "order-by", "", "print the rows in the order of this `attribute`")
	flags.BoolVar(&query.Descending, "descending", false, "with --order-by, start with the highest value")
	flags.StringSliceVar(&query.OutputAttributes, "output-attributes", nil, outputAttributesFlagUsage)
	read := registerReadFlags(flags)
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		if err := checkPositiveFlags(flags, "limit"); err != nil {
			return err
		}
		isOnePage := flags.Changed("limit")
		table := [][]any{rowTableHeader}
		for page, err := range c.ScanPages(ctx, arguments[0], query, read.getOptions()...) {
			if err != nil {
				return err
			}
			if table = appendRows(table, page.Rows, output); isOnePage && page.NextCursor != "" {
				table = append(table, []any{"Next cursor: " + page.NextCursor})
			}
			if err := output.printResult(page, table...); err != nil || isOnePage {
				return err
			}
			table = nil
		}
		return nil
	})
}

var rowTableHeader = []any{"KEY", "ATTRIBUTES", "VECTOR"}

// appendRows formats nothing if output does not print tables.
func appendRows(table [][]any, rows []client.Row, output *printer) [][]any {
	if !output.useJSON {
		for _, row := range rows {
			cells := []any{row.Key, formatJSON(row.Attributes), formatJSON(row.Vector)}
			if row.Version != 0 {
				cells = append(cells, fmt.Sprint("version ", row.Version))
			}
			table = append(table, cells)
		}
	}
	return table
}

func newCountCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "count COLLECTION", Short: "Print the number of matching rows, and their most frequent values", Args: requireArguments,
		Example: `  veclog count photos --text "red bicycle" --facets licence,keywords`,
	}
	var query client.CountQuery
	flags := command.Flags()
	flags.StringVar(&query.Filter, "filter", "", filterFlagUsage)
	registerTextFlags(flags, &query.Text, &query.TextOperator)
	flags.StringSliceVar(&query.Facets, "facets", nil, "comma-separated attributes whose values are counted")
	flags.IntVar(&query.FacetLimit, "facet-limit", 0, "maximum number of values of each facet (default 20)")
	read := registerReadFlags(flags)
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		if err := checkPositiveFlags(flags, "facet-limit"); err != nil {
			return err
		}
		result, err := c.CountByQuery(ctx, arguments[0], query, read.getOptions()...)
		if err != nil {
			return err
		}
		table := [][]any{{result.RowCount}}
		if len(result.Facets) > 0 {
			// An empty line ends the alignment of the columns.
			table = append(table, nil, []any{"FACET", "VALUE", "ROWS"})
		}
		for _, facet := range result.Facets {
			for _, value := range facet.Values {
				table = append(table, []any{facet.Attribute, formatJSON(value.Value), value.RowCount})
			}
		}
		return output.printResult(result, table...)
	})
}

func registerTextFlags(flags *pflag.FlagSet, text, operator *string) {
	flags.StringVar(text, "text", "", "`words` to find in the collection's text index")
	flags.StringVar(operator, "text-operator", "", `"or" matches a row with any word of --text, and "and" a row with all (default "or")`)
}

// checkPositiveFlags refuses a count below 1 in one of the flags with names. The client library would replace a zero with the default.
func checkPositiveFlags(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if value, _ := flags.GetInt(name); flags.Changed(name) && value < 1 {
			return fmt.Errorf("--%s is %d, expected at least 1", name, value)
		}
	}
	return nil
}
