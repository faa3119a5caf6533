// Package cli implements the commands of the veclog binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/base/buildinfo"
)

// Execute runs the command line and returns the exit status. The first SIGINT or SIGTERM ends the
// command's context; a second one ends the process.
func Execute() int {
	ctx, stopNotifying := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stopNotifying()
	context.AfterFunc(ctx, stopNotifying)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "veclog:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "veclog",
		Short: "A distributed vector store with a replicated log and exact search",
		Long: "A distributed vector store with a replicated log and exact search.\n\n" +
			"A flag that is not given takes its value from the environment: VECLOG_DATA_DIR sets --data-dir.",
		Version:           buildinfo.GetVersion(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applyEnvironment(command.Flags()) },
	}
	root.AddCommand(
		newDevCommand(),
		newNodeCommand(),
		newBenchCommand(),
		newStatusCommand(),
		newExplainCommand(),
		newCredentialsCommand(),
		newBootstrapCommand(),
		newDrainCommand(),
		newRecoverCommand(),
		newDeclareLostCommand(),
		newSnapshotCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newCollectionCommand(),
		newAliasCommand(),
		newIndexCommand(),
		newTextIndexCommand(),
		newInsertCommand(),
		newSearchCommand(),
		newBatchSearchCommand(),
		newGetCommand(),
		newScanCommand(),
		newChangesCommand(),
		newUpdateCommand(),
		newDeleteCommand(),
		newCountCommand(),
		newFlushCommand(),
		newShardsCommand(),
		newImportCommand(),
		newExportCommand(),
		newMirrorCommand(),
	)
	requireSingleValues(root)
	return root
}

func getVariableName(flagName string) string {
	return "VECLOG_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// applyEnvironment sets each flag that is absent from the command line from its VECLOG_* variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := getVariableName(flag.Name)
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	return errors.Join(failures...)
}
