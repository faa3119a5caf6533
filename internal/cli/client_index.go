package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
)

// recallFlag implements pflag.Value. It refuses zero, which the client library would replace with the default.
type recallFlag float64

func (f *recallFlag) String() string { return fmt.Sprint(float64(*f)) }
func (f *recallFlag) Type() string   { return "recall" }

func (f *recallFlag) Set(text string) error {
	if value, err := strconv.ParseFloat(text, 64); err == nil && value > 0 && value <= 1 {
		*f = recallFlag(value)
		return nil
	}
	return fmt.Errorf("recall is %q, expected a number above 0 and at most 1", text)
}

func newIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "index", Short: "Create, describe and drop the approximate index of a collection", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newCreateIndexCommand(),
		bindClientAction(&cobra.Command{Use: "describe COLLECTION", Short: "Print the state of an index", Args: requireArguments}, describeIndex),
		bindClientAction(&cobra.Command{Use: "drop COLLECTION", Short: "Remove an index, which makes searches exact", Args: requireArguments}, dropIndex),
	)
	return command
}

func newCreateIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create COLLECTION", Short: "Add an index, or change its target recall", Args: requireArguments,
		Example: "  veclog index create photos --target-recall 0.98",
	}
	var options client.IndexOptions
	command.Flags().Var((*recallFlag)(&options.TargetRecall), "target-recall", "share of the 10 nearest neighbors that a search should return (default 0.95)")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		index, err := c.CreateIndex(ctx, arguments[0], options)
		if err != nil {
			return err
		}
		return printIndex(output, index)
	})
}

func describeIndex(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	index, err := c.DescribeIndex(ctx, arguments[0])
	if err != nil {
		return err
	}
	return printIndex(output, index)
}

func dropIndex(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	if err := c.DropIndex(ctx, arguments[0]); err != nil {
		return err
	}
	return output.printMessage(struct{}{}, "Collection %s has no index now.", arguments[0])
}

func printIndex(output *printer, index client.Index) error {
	header := []any{"STATE", "TARGET RECALL", "MEASURED RECALL", "PROGRESS", "LISTS"}
	values := []any{index.State, index.TargetRecall, fmt.Sprintf("%.3f", index.MeasuredRecall), fmt.Sprintf("%.0f%%", 100*index.Progress), index.ListCount}
	addRecall := func(heading string, measured client.RecallMeasurement) {
		if measured.SampleCount > 0 {
			header, values = append(header, heading), append(values, fmt.Sprintf("%.3f (%d samples)", measured.Recall, measured.SampleCount))
		}
	}
	addRecall("UNFILTERED", index.RecallByKind.Unfiltered)
	addRecall("FILTERED", index.RecallByKind.Filtered)
	addRecall("GROUPED", index.RecallByKind.Grouped)
	if index.Error != "" {
		header, values = append(header, "ERROR"), append(values, index.Error)
	}
	return output.printResult(index, header, values)
}
