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
	mustExist := command.Flags().Bool("must-exist", false, "skip the row if its key is absent")
	condition := registerConditionFlag(command)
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
		options := []client.WriteOption{client.WithCondition(*condition)}
		if *mustExist {
			options = append(options, client.WithMustExist())
		}
		result, err := c.Insert(ctx, arguments[0], []client.Row{{Key: arguments[1], Vector: vector, Attributes: attributes}}, options...)
		if err != nil {
			return err
		}
		return printWriteResult(output, "Inserted", 1, result)
	})
}

func registerConditionFlag(command *cobra.Command) *string {
	return command.Flags().String("condition", "", "skip a stored row unless this CEL `expression` over its attributes, and any written ones as new, is true")
}

func newUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "update COLLECTION KEY...", Short: "Change attributes of existing rows, and keep their vectors", Args: requireArguments,
		Example: `  veclog update photos photo-1 --set '{"licence": "commercial"}' --remove embargo`,
	}
	setText := command.Flags().String("set", "{}", "JSON `object` of the attributes to add or replace; null removes one")
	removedNames := command.Flags().StringArray("remove", nil, "`name` of an attribute to remove; may be repeated")
	condition := registerConditionFlag(command)
	command.MarkFlagsOneRequired("set", "remove")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		set, err := rowfile.ParseAttributes([]byte(*setText))
		if err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		var rows []client.RowUpdate
		for _, key := range arguments[1:] {
			rows = append(rows, client.RowUpdate{Key: key, Set: set, Remove: *removedNames})
		}
		result, err := c.Update(ctx, arguments[0], rows, client.WithCondition(*condition))
		if err != nil {
			return err
		}
		return printWriteResult(output, "Updated", len(rows), result)
	})
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete COLLECTION KEY...", Short: "Delete rows by key or by filter",
		Example: "  veclog delete photos photo-1 photo-2\n  veclog delete photos --filter 'attributes.contributor == \"c-17\"'",
	}
	filter := command.Flags().String("filter", "", "instead of keys, delete every row that satisfies this CEL `expression`")
	condition := registerConditionFlag(command)
	command.MarkFlagsMutuallyExclusive("filter", "condition")
	// Cobra checks the arguments before VECLOG_* variables are applied, so a variable cannot select a delete by filter.
	isByFilter := false
	command.Args = func(command *cobra.Command, arguments []string) error {
		if isByFilter = command.Flags().Changed("filter"); !isByFilter {
			return requireArguments(command, arguments)
		}
		if len(arguments) != 1 {
			return fmt.Errorf("received %d arguments with --filter, expected only COLLECTION", len(arguments))
		}
		return nil
	}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		if isByFilter {
			return deleteByFilter(ctx, c, output, arguments[0], *filter)
		}
		result, err := c.Delete(ctx, arguments[0], arguments[1:], client.WithCondition(*condition))
		if err != nil {
			return err
		}
		return printWriteResult(output, "Deleted", len(arguments)-1, result)
	})
}

func deleteByFilter(ctx context.Context, c *client.Client, output *printer, collection, filter string) error {
	result, err := c.DeleteByFilter(ctx, collection, filter)
	if err != nil {
		return err
	}
	return output.printMessage(map[string]any{"position": result.Position, "deleted_count": result.DeletedCount},
		"Deleted %d rows. Position: %s", result.DeletedCount, result.Position)
}

func printWriteResult(output *printer, action string, rowCount int, result client.WriteResult) error {
	if len(result.SkippedKeys) > 0 {
		action = fmt.Sprintf("%s %d of %d rows, and skipped %q", action, rowCount-len(result.SkippedKeys), rowCount, result.SkippedKeys)
	}
	return output.printMessage(map[string]any{"position": result.Position, "skipped_keys": append([]string{}, result.SkippedKeys...)},
		"%s. Position: %s", action, result.Position)
}

func newFlushCommand() *cobra.Command {
	command := &cobra.Command{Use: "flush COLLECTION", Short: "Wait until every acknowledged write is in object storage", Args: requireArguments}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		position, err := c.Flush(ctx, arguments[0])
		if err != nil {
			return err
		}
		return output.printMessage(map[string]string{"position": position}, "Flushed. Position: %s", position)
	})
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
