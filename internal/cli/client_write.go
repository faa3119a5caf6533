package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

const (
	vectorFlagUsage    = "comma-separated `components`, with or without brackets"
	conditionFlagUsage = "skip a stored row unless this CEL `expression` over its attributes, and any written ones as new, is true"
)

func newInsertCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "insert COLLECTION KEY", Short: "Insert or replace one row", Args: requireArguments,
		Example: `  veclog insert photos photo-1 --vector 0.1,0.7,0.2 --attributes '{"licence": "editorial"}'`,
	}
	vectorText := command.Flags().String("vector", "", vectorFlagUsage+" (required)")
	attributesText := command.Flags().String("attributes", "{}", "JSON `object` of strings, numbers, booleans, lists and nested objects")
	mustExist := command.Flags().Bool("must-exist", false, "skip the row if its key is absent")
	condition, version := registerConditionFlag(command), registerVersionFlag(command)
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
		result, err := c.Insert(ctx, arguments[0], []client.Row{{Key: arguments[1], Vector: vector, Attributes: attributes, Version: *version}}, options...)
		if err != nil {
			return err
		}
		return printWriteResult(output, "Inserted", 1, result)
	})
}

func registerConditionFlag(command *cobra.Command) *string {
	return command.Flags().String("condition", "", conditionFlagUsage)
}

// versionFlag implements pflag.Value. It is 0 if the flag is absent.
type versionFlag uint64

func (f *versionFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }
func (f *versionFlag) Type() string   { return "integer" }

func (f *versionFlag) Set(text string) error {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || version == 0 {
		return fmt.Errorf("version is %q, expected an integer above 0", text)
	}
	*f = versionFlag(version)
	return nil
}

// registerVersionFlag avoids the name --version, whose variable VECLOG_VERSION would often hold a release.
func registerVersionFlag(command *cobra.Command) *uint64 {
	version := new(uint64)
	command.Flags().Var((*versionFlag)(version), "row-version", "store this version, and skip a key that already has it or a higher one")
	return version
}

func newUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "update COLLECTION KEY...", Short: "Change attributes of existing rows, and keep their vectors", Args: requireArguments,
		Example: `  veclog update photos photo-1 --set '{"licence": "commercial"}' --remove embargo`,
	}
	setText := command.Flags().String("set", "{}", "JSON `object` of the attributes to add or replace; null removes one")
	removedNames := command.Flags().StringArray("remove", nil, "`name` of an attribute to remove; may be repeated")
	condition, version := registerConditionFlag(command), registerVersionFlag(command)
	command.MarkFlagsOneRequired("set", "remove")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		set, err := rowfile.ParseAttributes([]byte(*setText))
		if err != nil {
			return fmt.Errorf("--set: %w", err)
		}
		var rows []client.RowUpdate
		for _, key := range arguments[1:] {
			rows = append(rows, client.RowUpdate{Key: key, Set: set, Remove: *removedNames, Version: *version})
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
	condition, version := registerConditionFlag(command), registerVersionFlag(command)
	command.MarkFlagsMutuallyExclusive("filter", "condition")
	command.MarkFlagsMutuallyExclusive("filter", "row-version")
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
		options := []client.WriteOption{client.WithCondition(*condition)}
		if *version != 0 {
			options = append(options, client.WithVersions(slices.Repeat([]uint64{*version}, len(arguments)-1)...))
		}
		result, err := c.Delete(ctx, arguments[0], arguments[1:], options...)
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
