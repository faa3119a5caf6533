package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// restoreBackup backs the cluster up into a temporary directory, restores the collection from that, and records its rows.
func (l *lifecycle) restoreBackup(name string) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*recoveryTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "veclog-audit-backup-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	source, url, start := l.targets[0].Name, "file://"+directory, time.Since(l.start)
	if err := l.repeatCommand(ctx, []string{"backup", "--to", url}); err != nil {
		return err
	}
	end, target := time.Since(l.start), source+"-"+name
	// A failed attempt may or may not have begun the restore, and each form is refused in the other case.
	restore := []string{"restore", "--from", url, "--collection", source, "--as", target}
	if err := l.repeatCommand(ctx, restore, append(restore, "--resume")); err != nil {
		return err
	}
	restored, err := l.library.DescribeCollection(ctx, target)
	if err != nil {
		return fmt.Errorf("describe restored collection %s: %w", target, err)
	}
	return l.recordCopy(ctx, restored, start, end)
}

// repeatCommand runs the veclog binary with each list of arguments in turn, until one succeeds.
func (l *lifecycle) repeatCommand(ctx context.Context, argumentLists ...[]string) error {
	var failures []error
	binary := l.config.Binary
	for attempt := 0; ctx.Err() == nil; attempt++ {
		command := exec.CommandContext(ctx, binary, argumentLists[attempt%len(argumentLists)]...)
		command.Args = append(command.Args, "--address", strings.Join(l.config.GRPCAddresses, ","))
		output, err := command.CombinedOutput()
		if err == nil {
			return nil
		}
		if l.config.UpgradedBinary != "" && strings.Contains(string(output), "run `veclog restore` of the cluster's release") {
			binary = l.config.UpgradedBinary
		}
		failures = append(failures, fmt.Errorf("%s: %w: %s", command, err, output))
		waitFor(ctx, time.Second)
	}
	return errors.Join(failures[max(0, len(failures)-3):]...)
}
