package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"

	"github.com/gunnarsen-visual/veclog/client"
)

// rejectEmptyFlags fails for an explicitly empty value, as an unset shell variable gives, which would select the default.
func rejectEmptyFlags(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty, expected a value", name)
		}
	}
	return nil
}

func newDropCollectionCommand() *cobra.Command {
	command := &cobra.Command{Use: "drop NAME", Short: "Remove a collection, which undrop can bring back for 24 hours", Args: requireArguments}
	flags := command.Flags()
	expectedID := flags.String("expected-id", "", "fail unless the collection has this ID, which makes the command safe to repeat")
	isPurge := flags.Bool("purge", false, "erase it now, with its snapshots and the earlier dropped collections of its name")
	isConfirmed := flags.Bool("yes", false, "do not ask for confirmation of --purge on a terminal")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) (err error) {
		name := arguments[0]
		switch err = rejectEmptyFlags(flags, "expected-id"); {
		case err != nil:
		case *isPurge:
			return purgeCollection(ctx, c, output, name, *expectedID, *isConfirmed)
		case *expectedID != "":
			err = c.DropCollectionWithID(ctx, name, *expectedID)
		default:
			_, describeErr := c.DescribeCollection(ctx, name)
			if describeErr != nil && !errors.Is(describeErr, client.ErrNotFound) {
				return describeErr
			}
			if err = c.DropCollection(ctx, name); err == nil && describeErr != nil {
				return output.printMessage(struct{}{}, "Canceled the restore of collection %s.%s", name, describeRetention(ctx, c, name))
			}
		}
		if err != nil {
			return err
		}
		return output.printMessage(struct{}{}, "Dropped collection %s.%s", name, describeRetention(ctx, c, name))
	})
}

// describeRetention returns "" if no drop is kept.
func describeRetention(ctx context.Context, c *client.Client, name string) (sentence string) {
	snapshots, _ := c.ListSnapshots(ctx, name)
	for _, snapshot := range snapshots {
		if snapshot.Kind == "drop" {
			sentence = fmt.Sprintf(" Until %s, `veclog collection undrop %s` brings it back, provided that its log has a quorum to seal the last rows; otherwise run `veclog recover %[2]s --as %[2]s`.", snapshot.ExpireTime.Format(time.RFC3339), name)
		}
	}
	return sentence
}

func purgeCollection(ctx context.Context, c *client.Client, output *printer, name, expectedID string, isConfirmed bool) error {
	if !isConfirmed && term.IsTerminal(int(os.Stdin.Fd())) {
		if err := confirmPurge(ctx, os.Stdin, os.Stderr, name); err != nil {
			return err
		}
	}
	if err := c.PurgeCollection(ctx, name, expectedID); err != nil {
		return err
	}
	return output.printMessage(struct{}{}, "Purged collection %s, its snapshots and its earlier drops.", name)
}

func confirmPurge(ctx context.Context, input io.Reader, prompt io.Writer, name string) error {
	fmt.Fprintf(prompt, "This erases collection %s, its snapshots and its earlier drops, and cannot be undone.\nType the collection's name to confirm: ", formatCell(name))
	// A read of the terminal does not end on the signal that ends ctx.
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(input).ReadString('\n')
		answers <- strings.TrimSpace(line)
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case answer := <-answers:
		if answer != name {
			return fmt.Errorf("the answer is %q, expected %q; nothing was erased", answer, name)
		}
		return nil
	}
}

func newUndropCollectionCommand() *cobra.Command {
	command := &cobra.Command{Use: "undrop NAME", Short: "Bring a dropped collection back, under a new ID", Args: requireArguments}
	droppedID := command.Flags().String("id", "", "`ID` of the dropped collection, from \"veclog snapshot list\" (default: the one dropped last)")
	targetName := command.Flags().String("as", "", "`name` to give it (default: NAME)")
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		if err := rejectEmptyFlags(command.Flags(), "id", "as"); err != nil {
			return err
		}
		collection, err := c.UndropCollection(ctx, arguments[0], *droppedID, client.RestoreOptions{TargetName: *targetName, OnProgress: printShardProgress})
		if err != nil {
			return err
		}
		return output.printResult(getCollectionFields(collection), buildCollectionTable(collection)...)
	})
}
