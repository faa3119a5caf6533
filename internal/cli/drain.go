package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
)

const (
	drainPollInterval     = 200 * time.Millisecond
	drainProgressInterval = 2 * time.Second
	// drainStallDuration is the time without progress after which the command prints the cluster's problems, and between two such reports.
	drainStallDuration = 10 * time.Second
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE [OTHER_NODE]",
		Short: "Move everything off a node, so that it can be removed",
		Long: "Move everything off a node of any role and wait until it can be stopped. The drain continues if this\n" +
			"command is interrupted. The node receives nothing, even after a restart, until --cancel. Once it has\n" +
			"stopped, a node with another data directory can use its name.\n" +
			"No drain may leave two meta voters: add a meta node first, or name two of three to keep only one.",
		Args: requireArguments,
	}
	cancel := command.Flags().Bool("cancel", false, "return the node to service")
	hasStopped := command.Flags().Bool("stopped", false, "declare that the node's process was killed or its machine is off, so that it cannot be serving in a partition")
	command.MarkFlagsMutuallyExclusive("cancel", "stopped")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		node := arguments[0]
		result := map[string]any{"node": node, "drained": !*cancel}
		if len(arguments) > 1 {
			if *cancel || *hasStopped {
				return fmt.Errorf("OTHER_NODE is %q, which excludes --cancel and --stopped", arguments[1])
			}
			if err := c.DrainMetaNodePair(ctx, node, arguments[1]); err != nil {
				return err
			}
			result["other_node"] = arguments[1]
			return output.printMessage(result, "Drained %s and %s. They can be stopped.", node, arguments[1])
		}
		if *cancel {
			if err := c.CancelDrain(ctx, node); err != nil {
				return err
			}
			return output.printMessage(result, "Returned %s to service.", node)
		}
		drainNode := c.DrainNode
		if *hasStopped {
			drainNode = c.DrainStoppedNode
		}
		if err := waitUntilDrained(ctx, drainNode, c.GetStatus, node, command.ErrOrStderr()); err != nil {
			return err
		}
		return output.printMessage(result, "Drained %s. It can be stopped.", node)
	})
}

type statusGetter func(context.Context) (*veclogv1.GetStatusResponse, error)

func waitUntilDrained(ctx context.Context, drainNode func(context.Context, string) (int, error), getStatus statusGetter, node string, progressOutput io.Writer) error {
	progress := rate.Sometimes{Interval: drainProgressInterval}
	for previousCount, stallTime := 0, time.Now(); ; {
		remainingCount, err := drainNode(ctx, node)
		if err != nil || remainingCount == 0 {
			return err
		}
		progress.Do(func() { fmt.Fprintf(progressOutput, "%d log groups or shards remain on %s\n", remainingCount, node) })
		if remainingCount != previousCount {
			previousCount, stallTime = remainingCount, time.Now()
		} else if time.Since(stallTime) >= drainStallDuration {
			printStallCauses(ctx, getStatus, progressOutput)
			stallTime = time.Now()
		}
		time.Sleep(drainPollInterval)
	}
}

func printStallCauses(ctx context.Context, getStatus statusGetter, output io.Writer) {
	status, err := getStatus(ctx)
	switch {
	case err != nil:
		fmt.Fprintf(output, "No move has completed for %s, and the status is unavailable: %v\n", drainStallDuration, err)
	case len(status.Problems) == 0:
		fmt.Fprintf(output, "No move has completed for %s. The cluster has no problem, so the new replicas are still loading.\n", drainStallDuration)
	default:
		fmt.Fprintf(output, "No move has completed for %s. A move needs its shard's log quorum and a working target node.\n", drainStallDuration)
		for _, problem := range status.Problems {
			fmt.Fprintln(output, "Problem:", formatCell(problem))
		}
	}
}
