package cli

import (
	"github.com/spf13/cobra"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// bindNodeCredentials adds --security-dir to a command that dials nodes directly, and applies it to config.
func bindNodeCredentials(command *cobra.Command, config *metastore.Config) {
	var securityConfig security.Config
	securityConfig.RegisterDirectoryFlag(command.Flags())
	command.PreRunE = func(*cobra.Command, []string) error {
		policy, err := security.Open(securityConfig)
		config.DialOptions = policy.GetDialOptions()
		return err
	}
}
