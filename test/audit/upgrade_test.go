package audit

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// TestRollingUpgrade takes one loaded cluster through every release. Raw calls may fail, because
// they have deliberate timeouts and also go to a stopped gateway. Calls of a client library must succeed.
func TestRollingUpgrade(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("requires -long")
	}
	binaries := map[uint32]string{1: harness.BuildRelease(t, "a00c133"), 2: harness.BuildRelease(t, "0daf24f"), 3: harness.BuildRelease(t, "d25c06e"), 4: harness.GetBinary(t)}
	cluster := startClusterOfBinary(t, binaries[1], "--gateways", "2")
	connection, err := grpc.NewClient(cluster.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()

	events := recordHistory(t, cluster, Config{Seed: 1, IsUpgrade: true}, func(recorder *Recorder) error {
		err := waitForRecordedInserts(recorder)
		for version := uint32(2); binaries[version] != "" && err == nil; version++ {
			if err := upgradeNodes(cluster, recorder, binaries[version]); err != nil {
				return err
			}
			recorder.lacksExactField.Store(false)
			err = errors.Join(waitUntil(fmt.Sprint("the feature version is ", version), func() bool {
				status, err := veclogv1.NewVeclogClient(connection).GetStatus(t.Context(), &veclogv1.GetStatusRequest{})
				return err == nil && status.GetFeatureVersion() == version
			}), waitForRecordedInserts(recorder))
		}
		return err
	})
	for _, event := range events {
		if event.Session != "" {
			assert.Nil(t, event.Response.Failure, "%s %s at %s", event.Transport, event.Request.Operation, event.Start)
		}
	}
	t.Log(SummarizeHistory(events))
}

func upgradeNodes(cluster *devCluster, recorder *Recorder, binary string) error {
	for _, role := range []string{"meta", "log", "query", "flush", "gateway"} {
		for _, node := range cluster.getNodes(role) {
			node.Command[0] = binary
			if err := errors.Join(node.stopProcess(syscall.SIGTERM), node.startProcess(), node.waitUntilReady(), waitForRecordedInserts(recorder)); err != nil {
				return fmt.Errorf("upgrade %s to %s: %w", node.Name, binary, err)
			}
		}
	}
	return nil
}

func waitForRecordedInserts(recorder *Recorder) error {
	expectedCount := countSuccesses(recorder.GetHistory())[Insert] + 200
	return waitUntil("200 more inserts succeed", func() bool { return countSuccesses(recorder.GetHistory())[Insert] >= expectedCount })
}
