package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
)

// followWait is the duration of one long poll of `veclog changes --follow`.
const followWait = 20 * time.Second

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "changes COLLECTION", Short: "Print the rows and deletes after a cursor", Args: requireArguments,
		Long: "Print the change feed of a collection that has a tombstone retention, and then the cursor that continues it. " +
			"Without --cursor it starts with the current rows and the retained deletes. With --json each page is one line.",
		Example: "  veclog changes photos --follow --json",
	}
	var query client.ChangesQuery
	flags := command.Flags()
	flags.StringVar(&query.Cursor, "cursor", "", "continue from the `cursor` of an earlier page")
	flags.IntVar(&query.Limit, "limit", 0, "print only one page, of at most this many changes (default: all pages)")
	flags.IntVar(&query.Part, "part", 0, "the part of the shards to read, from 0")
	flags.IntVar(&query.PartCount, "part-count", 1, "number of parts into which parallel consumers divide the shards")
	isFollowing := flags.Bool("follow", false, "wait for further changes until the command is interrupted")
	includesVectors := flags.Bool("include-vector", false, "also print the vectors")
	command.MarkFlagsMutuallyExclusive("limit", "follow")
	read := registerReadFlags(flags)
	return bindClientAction(command, func(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
		isOnePage := flags.Changed("limit")
		// The client library would replace a zero with the default.
		for _, name := range []string{"limit", "part-count"} {
			if flags.Changed(name) && flags.Lookup(name).Value.String() == "0" {
				return fmt.Errorf("--%s is 0, expected at least 1", name)
			}
		}
		if query.OmitVectors = !*includesVectors; *isFollowing {
			query.Wait = followWait
		}
		table := [][]any{{"KEY", "CHANGE", "VERSION", "ATTRIBUTES", "VECTOR"}}
		for page, err := range c.ChangePages(ctx, arguments[0], query, read.getOptions()...) {
			if *isFollowing && ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			if *isFollowing && len(page.Changes) == 0 && page.NextCursor == query.Cursor {
				continue
			}
			if table, query.Cursor = appendChanges(table, page.Changes, output), page.NextCursor; isOnePage || *isFollowing || page.IsCaughtUp {
				table = append(table, []any{"Next cursor: " + page.NextCursor})
			}
			if err := output.printResult(page, table...); err != nil || isOnePage {
				return err
			}
			table = nil
		}
		return nil
	})
}

// appendChanges formats nothing if output does not print tables.
func appendChanges(table [][]any, changes []client.Change, output *printer) [][]any {
	if output.useJSON {
		return table
	}
	for _, change := range changes {
		kind := "write"
		if change.Deleted {
			kind = "delete"
		}
		table = append(table, []any{change.Key, kind, change.Version, formatJSON(change.Attributes), formatJSON(change.Vector)})
	}
	return table
}
