package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/metarecovery"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

func newStatusCommand() *cobra.Command {
	command := bindClientAction(&cobra.Command{
		Use: "status", Short: "Print the state of the nodes and collections, and any problems", Args: requireArguments,
	}, printStatus)
	var cluster metarecovery.Cluster
	var securityConfig security.Config
	command.Flags().StringSliceVar(&cluster.Meta.Endpoints, "meta-endpoints", nil, "client addresses of the meta nodes, which are asked if no gateway answers")
	securityConfig.RegisterDirectoryFlag(command.Flags())
	askGateway := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gatewayErr := askGateway(command, arguments)
		if gatewayErr == nil {
			return nil
		} else if len(cluster.Meta.Endpoints) == 0 {
			return fmt.Errorf("%w\nIf no gateway runs, pass --meta-endpoints to ask the meta and log nodes", gatewayErr)
		}
		policy, err := security.Open(securityConfig)
		if err != nil {
			return errors.Join(gatewayErr, err)
		}
		cluster.Meta.DialOptions = policy.GetDialOptions()
		diagnosis, err := cluster.Diagnose(command.Context())
		if err != nil {
			return errors.Join(gatewayErr, err)
		}
		useJSON, _ := command.Flags().GetBool("json") // bindClientAction has defined the flag.
		return printDiagnosis(&printer{writer: command.OutOrStdout(), useJSON: useJSON}, diagnosis, gatewayErr)
	}
	return command
}

func printDiagnosis(output *printer, diagnosis *metarecovery.Diagnosis, gatewayErr error) error {
	cause, _, _ := strings.Cut(gatewayErr.Error(), "\n")
	diagnosis.Problems = append(diagnosis.Problems, "no gateway has returned the status, so only the meta and log nodes are listed: "+cause)
	table := [][]any{{"NODE", "ROLE", "ZONE", "ADDRESS", "STATE"}}
	for _, node := range diagnosis.Nodes {
		table = append(table, []any{node.Name, node.Role, cmp.Or(node.Zone, "-"), node.Address, node.State})
	}
	table = append(table, nil)
	for _, problem := range diagnosis.Problems {
		table = append(table, []any{"Problem: " + problem})
	}
	return output.printResult(diagnosis, table...)
}

func newExplainCommand() *cobra.Command {
	return bindClientAction(&cobra.Command{
		Use: "explain COLLECTION KEY", Short: "Print a key's shard and position, and which copy holds it on each replica", Args: requireArguments,
	}, explainKey)
}

func printStatus(ctx context.Context, c *client.Client, output *printer, _ []string) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	table := [][]any{{"NODE", "ROLE", "ZONE", "ADDRESS", "STATE", "MEMORY", "SEARCH KERNEL", "FEATURE VERSION", "VERSION"}}
	for _, node := range status.Nodes {
		memory := humanize.IBytes(node.MemoryBytes) + " of " + humanize.IBytes(node.MemoryLimitBytes)
		if node.Error != "" {
			memory = "-"
		}
		table = append(table, []any{
			node.Name, node.Role, cmp.Or(node.Zone, "-"), node.Address, node.State, memory, cmp.Or(node.SearchKernel, "-"),
			node.FeatureVersion, cmp.Or(node.Version, "unknown"),
		})
	}
	table = append(table, nil, []any{"COLLECTION", "SHARDS", "LIVE ROWS", "UNSEALED WRITES", "UNAPPLIED WRITES"})
	for _, collection := range status.Collections {
		shards := collection.Shards
		table = append(table, []any{
			collection.Collection.Name, len(shards),
			sumShardValues(shards, (*veclogv1.ShardStatus).GetLiveRowCount, "live_row_count"),
			sumShardValues(shards, func(shard *veclogv1.ShardStatus) uint64 { return shard.Head - shard.Checkpoint }, "head", "checkpoint"),
			sumShardValues(shards, (*veclogv1.ShardStatus).GetLagRowCount, "lag_row_count"),
		})
	}
	table = append(table, nil, []any{fmt.Sprintf("The cluster has feature version %d.", status.FeatureVersion)})
	for index, problem := range status.Problems {
		// A gateway of the first release sends no details.
		if index < len(status.ProblemDetails) {
			problem = "[" + status.ProblemDetails[index].Severity + "] " + problem
		}
		table = append(table, []any{"Problem: " + problem})
	}
	if len(status.Problems) == 0 {
		table = append(table, []any{"Cluster " + status.ClusterId + " is healthy."})
	}
	return printResponse(output, status, table)
}

// sumShardValues returns "unknown" if a shard lacks one of the fields that getValue reads.
func sumShardValues(shards []*veclogv1.ShardStatus, getValue func(*veclogv1.ShardStatus) uint64, fieldNames ...string) any {
	var sum uint64
	for _, shard := range shards {
		if slices.ContainsFunc(fieldNames, func(name string) bool { return slices.Contains(shard.UnknownValues, name) }) {
			return "unknown"
		}
		sum += getValue(shard)
	}
	return sum
}

func explainKey(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	response, err := c.ExplainKey(ctx, arguments[0], arguments[1])
	if err != nil {
		return err
	}
	shard, shards := response.Shard, []*veclogv1.ShardStatus{response.Shard}
	table := [][]any{
		{"Key", arguments[1]}, {"Shard", shard.Shard}, {"Position", describeLatestPosition(response.Replicas)},
		{"Head", sumShardValues(shards, (*veclogv1.ShardStatus).GetHead, "head")},
		{"Checkpoint", sumShardValues(shards, (*veclogv1.ShardStatus).GetCheckpoint, "checkpoint")},
		{"Log leader", cmp.Or(shard.LogLeader, "none")}, {"Flush node", cmp.Or(shard.FlushNode, "none")},
		nil, {"REPLICA", "FRESH", "APPLIED", "ROW POSITION", "COPY", "DETAIL"},
	}
	for _, replica := range response.Replicas {
		switch {
		case replica.Error != "":
			table = append(table, []any{replica.Node, "-", "-", "-", "-", replica.Error})
		case replica.RowPosition == 0:
			table = append(table, []any{replica.Node, replica.IsFresh, replica.Applied, "-", "-", "no live row"})
		default:
			table = append(table, []any{replica.Node, replica.IsFresh, replica.Applied, replica.RowPosition, replica.Copy, cmp.Or(replica.Segment, "-")})
		}
	}
	return printResponse(output, response, table)
}

// describeLatestPosition returns the key's position on the replica that has applied the most.
func describeLatestPosition(replicas []*veclogv1.KeyReplica) any {
	var latest *veclogv1.KeyReplica
	for _, replica := range replicas {
		if replica.Error == "" && replica.Applied >= latest.GetApplied() {
			latest = replica
		}
	}
	switch {
	case latest == nil:
		return "unknown"
	case latest.RowPosition == 0:
		return "none (never written, or deleted)"
	default:
		return latest.RowPosition
	}
}

// printResponse prints table, or with --json the form that response has over HTTP.
func printResponse(output *printer, response proto.Message, table [][]any) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(response)
	if err != nil {
		return err
	}
	return output.printResult(json.RawMessage(encoded), table...)
}
