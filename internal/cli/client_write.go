package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

const vectorFlagUsage = "comma-separated `components`, with or without brackets"

func newInsertCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "insert COLLECTION KEY", Short: "Insert or replace one row", Args: requireArguments,
		Example: `  veclog insert photos photo-1 --vector 0.1,0.7,0.2 --attributes '{"licence": "editorial"}'`,
	}
	vectorText := command.Flags().String("vector", "", vectorFlagUsage+" (required)")
	attributesText := command.Flags().String("attributes", "{}", "JSON `object` of strings, numbers, booleans, lists and nested objects")
	command.MarkFlagsOneRequired("vector")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		vector, err := parseVector(*vectorText)
		if err != nil {
			return err
		}
		attributes, err := rowfile.ParseAttributes([]byte(*attributesText))
		if err != nil {
			return fmt.Errorf("--attributes: %w", err)
		}
		result, err := c.Insert(ctx, arguments[0], []client.Row{{Key: arguments[1], Vector: vector, Attributes: attributes}})
		if err != nil {
			return err
		}
		return printPosition(output, "Inserted", result.Position)
	})
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete COLLECTION KEY...", Short: "Delete rows by key", Args: requireArguments}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		result, err := c.Delete(ctx, arguments[0], arguments[1:])
		if err != nil {
			return err
		}
		return printPosition(output, "Deleted", result.Position)
	})
}

func newFlushCommand() *cobra.Command {
	command := &cobra.Command{Use: "flush COLLECTION", Short: "Wait until every acknowledged write is in object storage", Args: requireArguments}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		position, err := c.Flush(ctx, arguments[0])
		if err != nil {
			return err
		}
		return printPosition(output, "Flushed", position)
	})
}

func printPosition(output *printer, action, position string) error {
	return output.printMessage(map[string]string{"position": position}, "%s. Position: %s", action, position)
}

func parseVector(text string) ([]float32, error) {
	var vector []float32
	for component := range strings.SplitSeq(strings.Trim(strings.TrimSpace(text), "[]"), ",") {
		value, err := strconv.ParseFloat(strings.TrimSpace(component), 32)
		if err != nil {
			return nil, fmt.Errorf("--vector: component %d is %.40q, expected a float32", len(vector), component)
		}
		vector = append(vector, float32(value))
	}
	return vector, nil
}
