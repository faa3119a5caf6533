package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
)

func newCollectionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "collection", Short: "Create, list, describe, drop and undrop collections", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newCreateCollectionCommand(),
		bindClientAction(&cobra.Command{Use: "list", Short: "List the collections", Args: requireArguments}, listCollections),
		bindClientAction(&cobra.Command{Use: "describe NAME", Short: "Print the schema of a collection", Args: requireArguments}, describeCollection),
		bindClientAction(&cobra.Command{
			Use: "tombstone-retention NAME DURATION", Short: "Set for how long the key and version of a delete are kept; 0 keeps none", Args: requireArguments,
			Example: "  veclog collection tombstone-retention photos 168h",
		}, setTombstoneRetention),
		newPromoteCollectionCommand(),
		newDemoteCollectionCommand(),
		newDropCollectionCommand(),
		newUndropCollectionCommand(),
	)
	return command
}

func newCreateCollectionCommand() *cobra.Command {
	var schema client.Collection
	command := &cobra.Command{
		Use: "create NAME", Short: "Create a collection", Args: requireArguments,
		Example: "  veclog collection create photos --dimension 768 --metric cosine",
	}
	flags := command.Flags()
	flags.IntVar(&schema.Dimension, "dimension", 0, "number of components of each vector, 1 to 4096 (required)")
	flags.StringVar((*string)(&schema.Metric), "metric", "", "distance function: l2, cosine or dot (required)")
	flags.StringVar((*string)(&schema.VectorType), "vector-type", "", "type to which vectors are rounded: float32, float16, bfloat16 or int8 (default float32)")
	flags.IntVar(&schema.ShardCount, "shard-count", 0, "number of shards, 1 to 4096 (default 256)")
	flags.DurationVar(&schema.SealInterval, "seal-interval", 0, "maximum age of a row before its upload to object storage begins (default 10s)")
	flags.IntVar(&schema.LogGroupCount, "log-group-count", 0, "number of Raft groups that replicate the shard logs (default: chosen by the server)")
	flags.DurationVar(&schema.TombstoneRetention, "tombstone-retention", 0,
		"time for which the key and version of a delete are kept, which versions and the change feed require (default: none)")
	flags.StringToStringVar(&schema.AttributeTypes, "attribute-types", nil,
		"declare all attributes as comma-separated `name=type`: string, number, integer, boolean, timestamp, object or list<type> (default: any attributes)")
	command.MarkFlagsOneRequired("dimension")
	command.MarkFlagsOneRequired("metric")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		// The client library would replace an explicit zero with the default.
		for _, name := range []string{"shard-count", "seal-interval", "log-group-count"} {
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == flag.DefValue {
				return fmt.Errorf("--%s is %s, expected a positive value", name, flag.Value)
			}
		}
		schema.Name = arguments[0]
		collection, err := c.CreateCollection(ctx, schema)
		if err != nil {
			return err
		}
		return output.printResult(getCollectionFields(collection), buildCollectionTable(collection)...)
	})
}

func setTombstoneRetention(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	retention, err := time.ParseDuration(arguments[1])
	if err != nil {
		return fmt.Errorf("DURATION is %q, expected a duration such as 168h", arguments[1])
	}
	collection, err := c.SetTombstoneRetention(ctx, arguments[0], retention)
	if err != nil {
		return err
	}
	return output.printResult(getCollectionFields(collection), buildCollectionDetails(collection)...)
}

func listCollections(ctx context.Context, c *client.Client, output *printer, _ []string) error {
	collections, err := c.ListCollections(ctx)
	if err != nil {
		return err
	}
	objects := []map[string]any{}
	for _, collection := range collections {
		objects = append(objects, getCollectionFields(collection))
	}
	return output.printResult(map[string]any{"collections": objects}, buildCollectionTable(collections...)...)
}

func describeCollection(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	collection, err := c.DescribeCollection(ctx, arguments[0])
	if err != nil {
		return err
	}
	return output.printResult(getCollectionFields(collection), buildCollectionDetails(collection)...)
}

func buildCollectionDetails(collection client.Collection) [][]any {
	table := buildCollectionTable(collection)
	if state := collection.WriteState; state.Mode != client.Writable || state.IsPending {
		table = append(table, nil, []any{formatWriteState(collection.Name, state)})
	}
	if collection.TombstoneRetention != 0 {
		table[0], table[1] = append(table[0], "TOMBSTONE RETENTION"), append(table[1], collection.TombstoneRetention)
	}
	if len(collection.AttributeTypes) > 0 {
		table = append(table, nil, []any{"ATTRIBUTE", "TYPE"})
	}
	for _, name := range slices.Sorted(maps.Keys(collection.AttributeTypes)) {
		table = append(table, []any{name, collection.AttributeTypes[name]})
	}
	return table
}

// getCollectionFields returns the JSON form of a collection in the HTTP API.
func getCollectionFields(collection client.Collection) map[string]any {
	attributeTypes := map[string]string{}
	maps.Copy(attributeTypes, collection.AttributeTypes)
	var tombstoneRetention any
	if collection.TombstoneRetention != 0 {
		tombstoneRetention = formatJSONDuration(collection.TombstoneRetention)
	}
	return map[string]any{
		"name": collection.Name, "dimension": collection.Dimension, "metric": collection.Metric, "shard_count": collection.ShardCount,
		"seal_interval": formatJSONDuration(collection.SealInterval), "log_group_count": collection.LogGroupCount, "id": collection.ID,
		"vector_type": collection.VectorType, "attribute_types": attributeTypes, "write_state": collection.WriteState, "tombstone_retention": tombstoneRetention,
	}
}

func buildCollectionTable(collections ...client.Collection) [][]any {
	table := [][]any{{"NAME", "DIMENSION", "METRIC", "SHARDS", "SEAL INTERVAL", "ID", "VECTOR TYPE"}}
	for _, collection := range collections {
		table = append(table, []any{collection.Name, collection.Dimension, collection.Metric, collection.ShardCount, collection.SealInterval, collection.ID, collection.VectorType})
	}
	return table
}

func newShardsCommand() *cobra.Command {
	command := &cobra.Command{Use: "shards COLLECTION", Short: "Print the placement and progress of every shard", Args: requireArguments}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		shards, err := c.ListShards(ctx, arguments[0])
		if err != nil {
			return err
		}
		table := [][]any{{"SHARD", "LOG LEADER", "FLUSH NODE", "QUERY NODES", "HEAD", "CHECKPOINT", "SEGMENTS"}}
		for _, shard := range shards {
			table = append(table, []any{
				shard.Index, cmp.Or(shard.LogLeader, "-"), cmp.Or(shard.FlushNode, "-"), cmp.Or(strings.Join(shard.QueryNodes, ","), "-"),
				shard.Head, shard.Checkpoint, shard.SegmentCount,
			})
		}
		return output.printResult(map[string]any{"shards": shards}, table...)
	})
}
