package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/client"
)

func newAliasCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "alias", Short: "Set, list and delete second names of collections", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		bindClientAction(&cobra.Command{Use: "set ALIAS COLLECTION", Short: "Create an alias, or switch it to another collection", Args: requireArguments}, setAlias),
		bindClientAction(&cobra.Command{Use: "list", Short: "Print all aliases", Args: requireArguments}, listAliases),
		bindClientAction(&cobra.Command{Use: "delete ALIAS", Short: "Delete an alias, and leave its collection", Args: requireArguments}, deleteAlias),
	)
	return command
}

func setAlias(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	alias, err := c.SetAlias(ctx, arguments[0], arguments[1])
	if err != nil {
		return err
	}
	return output.printMessage(alias, "Alias %s names collection %s, with ID %s.", alias.Alias, alias.Collection, alias.CollectionID)
}

func listAliases(ctx context.Context, c *client.Client, output *printer, _ []string) error {
	aliases, err := c.ListAliases(ctx)
	if err != nil {
		return err
	}
	rows := [][]any{{"ALIAS", "COLLECTION", "COLLECTION ID"}}
	for _, alias := range aliases {
		rows = append(rows, []any{alias.Alias, alias.Collection, alias.CollectionID})
	}
	return output.printResult(map[string]any{"aliases": aliases}, rows...)
}

func deleteAlias(ctx context.Context, c *client.Client, output *printer, arguments []string) error {
	if err := c.DeleteAlias(ctx, arguments[0]); err != nil {
		return err
	}
	return output.printMessage(struct{}{}, "There is no alias %s now.", arguments[0])
}
