package audit

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// runForEachRelease runs a test of make test-long for each release from which a rolling upgrade must work.
func runForEachRelease(t *testing.T, test func(t *testing.T, release, binary string)) {
	if !harness.IsLongRun() {
		t.Skip("requires -long")
	}
	for _, release := range []string{"362a797c", "7578b9bf"} {
		t.Run(release, func(t *testing.T) { test(t, release, harness.BuildRelease(t, release)) })
	}
}

// upgradeStage restarts nodes with binary, one at a time.
type upgradeStage struct {
	nodes  []*devNode
	binary string
}

// TestRollingUpgrade restarts each node of a loaded, indexed cluster with this build. The Python client and the backup and restore commands
// are those of the previous release, until the cluster asks for the new restore.
// Raw calls may fail, because they have deliberate timeouts and also go to a stopped gateway.
// Calls of a client library must succeed.
func TestRollingUpgrade(t *testing.T) { runForEachRelease(t, testRollingUpgrade) }

func testRollingUpgrade(t *testing.T, _, previousBinary string) {
	for name, hasCatalogue := range map[string]bool{"plain": false, "catalogue": true} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("VECLOG_INDEX_TRAINING_ROWS", "150")
			cluster := startClusterOfBinary(t, previousBinary, "--gateways", "2")
			t.Setenv("PYTHONPATH", filepath.Join(filepath.Dir(previousBinary), "clients/python/src"))
			api, generator := connectToGateways(t, cluster), synthetic.New(1, indexedDimension)
			createIndexedCollection(t, api, generator)
			requireIndexedResults(t, api, generator, "before the upgrade")

			config := Config{
				Seed: backupPeriod, IsUpgrade: true, HasIndex: true, HasCatalogue: hasCatalogue, Binary: previousBinary, UpgradedBinary: harness.GetBinary(t),
			}
			events := recordHistory(t, cluster, config, func(recorder *Recorder) error {
				checkStage := func(stage string) error {
					requireIndexedResults(t, api, generator, stage)
					expectedCount := countApproximateSearches(recorder.GetHistory()) + 20
					return errors.Join(waitForRecordedInserts(recorder), waitUntil("recorded searches use the index ("+stage+")", func() bool {
						return countApproximateSearches(recorder.GetHistory()) >= expectedCount
					}))
				}
				if err := checkStage("before the upgrade"); err != nil {
					return err
				}
				nodes := cluster.listNodesInUpgradeOrder()
				stages := []upgradeStage{{nodes, harness.GetBinary(t)}}
				if !hasCatalogue {
					// The last node keeps the version from rising, so the others can go back.
					stages = append([]upgradeStage{{nodes[:len(nodes)-1], harness.GetBinary(t)}, {nodes[:len(nodes)-1], previousBinary}}, stages...)
				}
				for _, stage := range stages {
					for _, node := range stage.nodes {
						if err := errors.Join(node.restartWithBinary(stage.binary), checkStage(node.Name+" runs "+stage.binary)); err != nil {
							return err
						}
					}
				}
				return errors.Join(waitForLatestVersion(t, api), checkStage("after the upgrade"))
			})
			// A catalogue run ends with a drop under load.
			dropIndex := slices.IndexFunc(events, func(event Event) bool { return event.Request.Operation == Drop })
			for _, event := range events {
				if event.Session != "" && (dropIndex < 0 || event.End < events[dropIndex].Start) {
					assert.Nil(t, event.Response.Failure, "%s %s at %s", event.Transport, event.Request.Operation, event.Start)
				}
			}
			t.Log(SummarizeHistory(events))
		})
	}
}

// Each upgraded log node must complete a quorum with the only other one, by the clean stop that the previous release has recorded.
func TestRollingUpgradeBesideADeadLogNode(t *testing.T) {
	runForEachRelease(t, testRollingUpgradeBesideADeadLogNode)
}

func testRollingUpgradeBesideADeadLogNode(t *testing.T, _, previousBinary string) {
	cluster := startClusterOfBinary(t, previousBinary, "--gateways", "2")
	api := connectToGateways(t, cluster)
	recordHistory(t, cluster, Config{Seed: 1, IsUpgrade: true}, func(recorder *Recorder) error {
		deadNode := cluster.getNodes("log")[0]
		if err := errors.Join(waitForRecordedInserts(recorder), deadNode.stopProcess(syscall.SIGKILL), waitForRecordedInserts(recorder)); err != nil {
			return err
		}
		for _, node := range cluster.listNodesInUpgradeOrder() {
			if node != deadNode {
				if err := errors.Join(node.restartWithBinary(harness.GetBinary(t)), waitForRecordedInserts(recorder)); err != nil {
					return err
				}
			}
		}
		deadNode.Command[0] = harness.GetBinary(t)
		return errors.Join(deadNode.startProcess(), deadNode.waitUntilReady(), waitForLatestVersion(t, api))
	})
}

func connectToGateways(t *testing.T, cluster *devCluster) *client.Client {
	api, err := client.New(client.Config{Addresses: cluster.getGatewayFlags("--grpc-address"), Timeout: recoveryTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, api.Close()) })
	return api
}

func (c *devCluster) listNodesInUpgradeOrder() (nodes []*devNode) {
	for _, role := range []string{"meta", "log", "query", "flush", "gateway"} {
		nodes = append(nodes, c.getNodes(role)...)
	}
	return nodes
}

func (n *devNode) restartWithBinary(binary string) error {
	n.Command[0] = binary
	return errors.Join(n.stopProcess(syscall.SIGTERM), n.startProcess(), n.waitUntilReady())
}

func waitForLatestVersion(t *testing.T, api *client.Client) error {
	return waitUntil("the cluster has the latest feature version", func() bool {
		status, err := api.GetStatus(t.Context())
		return err == nil && feature.Version(status.GetFeatureVersion()) == feature.Latest
	})
}

func waitForRecordedInserts(recorder *Recorder) error {
	expectedCount := countSuccesses(recorder.GetHistory())[Insert] + 200
	return waitUntil("200 more inserts succeed", func() bool { return countSuccesses(recorder.GetHistory())[Insert] >= expectedCount })
}
