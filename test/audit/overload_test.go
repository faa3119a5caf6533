package audit

import (
	"errors"
	"strings"
	"syscall"
	"testing"
)

// TestGuaranteesUnderOverload pauses the flush nodes until the shard backlogs fill, one shard after another.
func TestGuaranteesUnderOverload(t *testing.T) {
	t.Setenv("VECLOG_MAX_SHARD_BACKLOG", "64KiB")
	cluster := startDevCluster(t, "--meta-nodes", "1")
	signalFlushNodes := func(signal syscall.Signal) error {
		return applyToNodes(cluster.getNodes("flush"), func(node *devNode) error { return node.sendSignal(signal) })
	}
	events := recordHistory(t, cluster, Config{Seed: 1}, func(recorder *Recorder) error {
		return errors.Join(
			signalFlushNodes(syscall.SIGSTOP),
			waitUntil("100 writes are refused", func() bool { return countBacklogRefusals(recorder.GetHistory()) >= 100 }),
			signalFlushNodes(syscall.SIGCONT),
		)
	})
	t.Logf("%d refusals; %s", countBacklogRefusals(events), SummarizeHistory(events))
}

func countBacklogRefusals(events []Event) (count int) {
	for _, event := range events {
		if failure := event.Response.Failure; failure != nil && len(failure.RefusedRows) > 0 && strings.Contains(failure.Message, "backlog") {
			count++
		}
	}
	return count
}
