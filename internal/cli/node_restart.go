package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
)

var errRestartRequested = errors.New("the node has requested its restart")

// runUntilRestartRequest stops the role as a SIGTERM does if it calls Runtime.RequestRestart, and then returns errRestartRequested.
func runUntilRestartRequest(ctx context.Context, runtime *node.Runtime, runRole func(context.Context) error) error {
	roleContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	runtime.RequestRestart = func(reason error) {
		if roleContext.Err() == nil {
			runtime.Logger.Warn("restarting", "reason", reason)
		}
		cancel(errRestartRequested)
	}
	err := runRole(roleContext)
	if ctx.Err() == nil && errors.Is(context.Cause(roleContext), errRestartRequested) {
		return errRestartRequested
	}
	return ignoreInterruption(ctx, err)
}

// replaceProcess runs the executable again with the same arguments and process ID, so that a restart needs no supervisor.
func replaceProcess() error {
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("start this node again, because it could not restart itself: %w", err)
}
