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
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		bundle := security.Bundle(*outputDirectory)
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
