package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	drainPollInterval     = 200 * time.Millisecond
	drainProgressInterval = 2 * time.Second
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE [OTHER_NODE]",
		Short: "Move everything off a node, so that it can be removed",
		Long: "Move everything off a node of any role and wait until it can be stopped. The drain continues if this\n" +
			"command is interrupted. A node of that name receives nothing, even after a restart, until --cancel.\n" +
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
		if err := waitUntilDrained(ctx, drainNode, node, command.ErrOrStderr()); err != nil {
			return err
		}
		return output.printMessage(result, "Drained %s. It can be stopped.", node)
	})
}

func waitUntilDrained(ctx context.Context, drainNode func(context.Context, string) (int, error), node string, progressOutput io.Writer) error {
	progress := rate.Sometimes{Interval: drainProgressInterval}
	for {
		remainingCount, err := drainNode(ctx, node)
		if err != nil || remainingCount == 0 {
			return err
		}
		progress.Do(func() { fmt.Fprintf(progressOutput, "%d log groups or shards remain on %s\n", remainingCount, node) })
		time.Sleep(drainPollInterval)
	}
}
