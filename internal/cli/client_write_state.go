package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
)

func newPromoteCollectionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "promote NAME", Short: "Make a standby or a fenced collection accept writes", Args: requireArguments,
		Long: "Make a standby or a fenced collection accept writes. A standby's mirror then stops with an error, and writes nothing more.\n" +
			"On the source of an interrupted `veclog mirror --switch-alias`, it cancels the switch.",
	}
	force := command.Flags().Bool("force", false, "also promote a retired collection, which lacks the writes of its successor; demote that one first")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		state, err := c.PromoteCollection(ctx, arguments[0], *force)
		if err != nil {
			return err
		}
		return output.printMessage(state, "%s", formatWriteState(arguments[0], state))
	})
}

func newDemoteCollectionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "demote NAME", Short: "Make a collection refuse writes, and let a mirror replace its rows", Args: requireArguments,
	}
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		state, err := c.DemoteCollection(ctx, arguments[0])
		if err != nil {
			return err
		}
		return output.printMessage(state, "%s", formatWriteState(arguments[0], state))
	})
}

func formatWriteState(name string, state client.WriteState) string {
	var description string
	switch {
	case state.Mode == client.Writable:
		description = "writable"
	case state.Mode == client.Standby && state.Peer == "":
		description = "a standby without a mirror"
	case state.Mode == client.Standby:
		description = fmt.Sprintf("a standby of %s (ID %s)", state.Peer, state.PeerID)
	default:
		description = fmt.Sprintf("%s, and its successor is %s (ID %s)", state.Mode, state.Peer, state.PeerID)
	}
	if state.IsMirrorStopped {
		description += ". Its mirror has stopped"
	}
	if state.IsPending {
		description += ". That change is running or has failed; if it has failed, repeat its command"
	}
	return fmt.Sprintf("Collection %s is %s.", name, description)
}
