package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

func newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Generate the certificates and API keys of a cluster",
		Long: "Generate a certificate authority, node and gateway certificates, and read, write and admin API keys.\n" +
			"On an existing directory it renews the certificates and keeps the authority and the keys.",
		Args: cobra.NoArgs,
	}
	outputDirectory := command.Flags().String("output-dir", "", "directory of the credentials (required)")
	hosts := command.Flags().StringSlice("hosts", nil, "DNS names and IP addresses at which clients reach the gateways, besides loopback (default: unchanged)")
	validity := command.Flags().Duration("validity", 365*24*time.Hour, "lifetime of the node and gateway certificates")
	rotationStep := command.Flags().String("rotate-authority", "",
		"step of replacing the certificate authority: add, switch, then remove; distribute the files after each")
	keyLevel := command.Flags().String("add-key", "", "only add an API key of this `level` (read, write or admin) and print it; this needs no authority")
	collections := command.Flags().StringSlice("collections", nil, "with --add-key: limit the key to these collections and aliases; a final * matches any rest")
	for _, name := range []string{"hosts", "validity", "rotate-authority"} {
		command.MarkFlagsMutuallyExclusive("add-key", name)
	}
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		bundle := security.Bundle(*outputDirectory)
		if command.Flags().Changed("collections") && (*keyLevel == "" || len(*collections) == 0) {
			return fmt.Errorf("--collections is %q with --add-key %q, expected at least one name and a level", *collections, *keyLevel)
		}
		if command.Flags().Changed("add-key") {
			key, grant, err := bundle.AddAPIKey(*keyLevel, *collections)
			if err != nil {
				return fmt.Errorf("--add-key %q --collections %q: %w", *keyLevel, *collections, err)
			}
			fmt.Fprintf(command.ErrOrStderr(), "Added the key with ID %s. It is not stored. Copy %s to every node.\n", grant.KeyID, bundle.GetNodeDirectory())
			fmt.Fprintln(command.OutOrStdout(), key)
			return nil
		}
		if *rotationStep != "" {
			if err := bundle.RotateAuthority(*rotationStep); err != nil {
				return fmt.Errorf("--rotate-authority: %w", err)
			}
		}
		if err := bundle.Generate(*hosts, *validity); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Nodes:   --security-dir %s\nClients: --tls-ca %s\nAPI keys, for VECLOG_API_KEY:\n  %s\n  %s\n  %s\n",
			bundle.GetNodeDirectory(), bundle.GetAuthorityPath(),
			bundle.GetAPIKeyPath(security.Read), bundle.GetAPIKeyPath(security.Write), bundle.GetAPIKeyPath(security.Admin))
		return nil
	}
	return command
}
