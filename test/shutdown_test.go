package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// Kubernetes and the systemd unit send SIGKILL 30 s after SIGTERM.
func TestEveryRoleExitsSoonAfterSIGTERM(t *testing.T) {
	t.Parallel()
	// A gateway's requests get 11 s, but only need them while no other node answers.
	const maxDuration, maxIsolatedDuration = 11 * time.Second, 22 * time.Second
	for _, role := range []string{"meta", "log", "query", "flush", "gateway"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
			// The load's writes have a timeout of harness.Timeout.
			background := cluster.CreateCollection(client.Collection{ShardCount: 4}).StartLoad(load.Config{WriterCount: 4, ReaderCount: 1})
			name := role + "-0"
			var otherNames []string
			for _, node := range slices.DeleteFunc(cluster.SelectNodes(), func(node devcluster.Node) bool { return node.Name == name }) {
				otherNames = append(otherNames, node.Name)
			}
			for _, test := range []struct {
				pausedNames []string
				maxDuration time.Duration
			}{{nil, maxDuration}, {[]string{role + "-1"}, maxDuration}, {otherNames, maxIsolatedDuration}} {
				background.WaitForProgress()
				if len(test.pausedNames) > 0 {
					cluster.PauseNodes(test.pausedNames...)
				}
				start := time.Now()
				cluster.StopNodes(name)
				duration := time.Since(start)
				t.Logf("%s exited after %s beside %d paused nodes", name, duration, len(test.pausedNames))
				require.Less(t, duration, test.maxDuration)
				cluster.ResumeNodes()
				cluster.StartNodes(name)
			}
			background.StopAndVerify()
		})
	}
}
