package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
)

func newTextIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "text-index", Short: "Create, describe and drop the text index of a collection", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newCreateTextIndexCommand(),
		bindClientAction(&cobra.Command{Use: "describe COLLECTION", Short: "Print the state of a text index", Args: requireArguments}, describeTextIndex),
		bindClientAction(&cobra.Command{Use: "drop COLLECTION", Short: "Remove a text index", Args: requireArguments}, dropTextIndex),
	)
	return command
}

func newCreateTextIndexCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create COLLECTION", Short: "Index the words of attributes for keyword search", Args: requireArguments,
		Example: "  veclog text-index create photos --attributes title,keywords",
	}
	var options client.TextIndexOptions
	command.Flags().StringSliceVar(&options.Attributes, "attributes", nil, "names of the string and string-list attributes to index")
	command.Flags().StringVar(&options.Language, "language", "english", `"english" stems words, and "none" does not`)
	_ = command.MarkFlagRequired("attributes") // It fails only for an unknown flag.
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		index, err := c.CreateTextIndex(ctx, arguments[0], options)
		if err != nil {
			return err
		}
		return printTextIndex(output, index)
	})
}

func describeTextIndex(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	index, err := c.DescribeTextIndex(ctx, arguments[0])
	if err != nil {
		return err
	}
	return printTextIndex(output, index)
}

func dropTextIndex(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	if err := c.DropTextIndex(ctx, arguments[0]); err != nil {
		return err
	}
	return output.printMessage(struct{}{}, "Collection %s has no text index now.", arguments[0])
}

func printTextIndex(output *printer, index client.TextIndex) error {
	header := []any{"STATE", "ATTRIBUTES", "LANGUAGE", "PROGRESS"}
	values := []any{index.State, strings.Join(index.Attributes, ","), index.Language, fmt.Sprintf("%.0f%%", 100*index.Progress)}
	if index.Error != "" {
		header, values = append(header, "ERROR"), append(values, index.Error)
	}
	return output.printResult(index, header, values)
}
