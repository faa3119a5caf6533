package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// commandLineFlags destroy data, select what is destroyed or left out, or skip a check that protects data. A variable outlives the
// command for which it was set, and can have another meaning elsewhere: VECLOG_ZONE is a node's own zone, but would name the lost one
// to declare-lost. An entry without a command applies to all commands.
var commandLineFlags = []string{
	"--accept-data-loss", "--force", "--purge", "--yes", "--remove", "--stopped", "--new-target", "--rotate-authority", "--switch-alias",
	"--replace", "--skip-rows", "--unacknowledged-rows", "--ambiguous-rows",
	"create --retention", "declare-lost --zone", "delete --filter", "restore --collection", "update --set",
}

func isCommandLineFlag(command *cobra.Command, flagName string) bool {
	return slices.Contains(commandLineFlags, "--"+flagName) || slices.Contains(commandLineFlags, command.Name()+" --"+flagName)
}

func getVariableName(flagName string) string {
	return "VECLOG_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// applyEnvironment sets each flag that is absent from the command line from its VECLOG_* variable, except for commandLineFlags.
func applyEnvironment(command *cobra.Command) error {
	var failures []error
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		variable := getVariableName(flag.Name)
		value := os.Getenv(variable)
		if value == "" || flag.Changed {
			return
		}
		if isCommandLineFlag(command, flag.Name) {
			command.PrintErrf("veclog: ignoring %s, because --%s comes only from the command line\n", variable, flag.Name)
		} else if err := command.Flags().Set(flag.Name, value); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", variable, err))
		}
	})
	return errors.Join(failures...)
}
