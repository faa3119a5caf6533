// Package cli implements the commands of the veclog binary.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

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
			"A flag that is not given takes its value from the environment: VECLOG_DATA_DIR sets --data-dir.\n" +
			"A flag that destroys data, or selects what is destroyed, comes only from the command line.",
		Version:           buildinfo.GetVersion(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applyEnvironment(command) },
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
