package test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// readTombstoneVersions returns the versions above 0 of the deleted keys. It requires that the feed has each of those keys once.
func readTombstoneVersions(t *testing.T, c *client.Client, name string) map[string]uint64 {
	versions := map[string]uint64{}
	for page, err := range c.ChangePages(harness.NewContext(t), name, client.ChangesQuery{Limit: 1}, client.WithStrongConsistency()) {
		require.NoError(t, err)
		for _, change := range page.Changes {
			if change.Deleted && change.Version != 0 {
				require.NotContains(t, versions, change.Key, "the feed of %s has a superseded tombstone", name)
				versions[change.Key] = change.Version
			} else {
				delete(versions, change.Key)
			}
		}
	}
	return versions
}

// A tombstone that only the target has would make it skip inserts that its source accepts.
func TestMirrorReplacesTheTombstonesOfAnEarlierSource(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	for name, keys := range map[string][]string{"source": {"shared"}, "target": {"shared", "extra", "live"}} {
		createMirrorSource(t, c.Client, name)
		_, err := c.Client.Delete(t.Context(), name, keys, client.WithVersions([]uint64{9, 9, 9}[:len(keys)]...))
		require.NoError(t, err)
	}
	insertRows(t, c.Client, "source", client.Row{Key: "live", Vector: []float32{1, 1}, Version: 2})
	_, err := c.Client.DemoteCollection(t.Context(), "target")
	require.NoError(t, err)
	require.NoError(t, startMirror(t, c, "source", "target", "--switch-alias", "photos").waitForExit())

	require.Equal(t, map[string]uint64{"shared": 9}, readTombstoneVersions(t, c.Client, "target"))
	require.Equal(t, scanRowsByKey(t, c.Client, "source"), scanRowsByKey(t, c.Client, "target"))
	late := insertRows(t, c.Client, "photos", client.Row{Key: "shared", Vector: []float32{1, 1}, Version: 1}, client.Row{Key: "extra", Vector: []float32{1, 1}, Version: 1})
	require.Equal(t, []string{"shared"}, late.SkippedKeys)
}

// An empty cursor never expires, so it cannot reveal that the delete of a copied row was missed.
func TestMirrorKilledBeforeItsFirstCursorMissesNoDelete(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, buildEagerCompactionConfig())
	_, err := c.Client.CreateCollection(t.Context(), client.Collection{
		Name: "source", Dimension: 2, Metric: client.L2, ShardCount: 1, SealInterval: 50 * time.Millisecond, TombstoneRetention: time.Second,
	})
	require.NoError(t, err)
	// The large attribute keeps the write off the client's write stream.
	padding := map[string]any{"padding": strings.Repeat("x", 15_000)}
	insertRows(t, c.Client, "source", client.Row{Key: "deleted", Vector: []float32{1, 0}, Attributes: padding}, client.Row{Key: "kept", Vector: []float32{2, 0}, Attributes: padding})
	page, err := c.Client.Changes(t.Context(), "source", client.ChangesQuery{})
	require.NoError(t, err)

	proxy := startCallGate(t, c)
	proxy.holdNextCall(func(request any) bool {
		_, isInsert := request.(*veclogv1.InsertRequest)
		return isInsert
	})
	killed := startMirror(t, c, "source", "target", "--target-address", proxy.address)
	proxy.waitForHeldCall()
	releaseInsert := <-proxy.held
	proxy.holdNextCall(func(request any) bool {
		record, isRecord := request.(*veclogv1.RecordMirrorCheckpointRequest)
		return isRecord && record.Checkpoint != nil
	})
	proxy.waitForHeldCall()
	killed.kill()
	require.NoError(t, errors.Join(proxy.releaseHeldCall(), releaseInsert()))

	_, err = c.Client.Delete(t.Context(), "source", []string{"deleted"})
	require.NoError(t, err)
	harness.WaitUntil(t, "compaction drops the tombstone", func() bool {
		_, err := c.Client.Changes(t.Context(), "source", client.ChangesQuery{Cursor: page.NextCursor})
		return errors.Is(err, client.ErrCursorExpired)
	})
	require.NoError(t, startMirror(t, c, "source", "target", "--until-caught-up").waitForExit())
	require.Empty(t, getRows(t, c.Client, "target", "deleted"))
}

func TestMirrorThatStartsDuringASwitchWaitsForItsFailure(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	proxy := startCallGate(t, c)
	// The follower starts while the response to the switch's claim is held, so that it does not race with the fence timeout.
	proxy.holdsResponse.Store(true)
	proxy.holdNextCall(func(request any) bool {
		change, isChange := request.(*veclogv1.SetWriteStateRequest)
		return isChange && change.IsSwitching
	})
	switching := startMirrorAt(t, proxy.address, "source", "target", "--switch-alias", "photos", "--fence-timeout", "10s")
	harness.WaitUntil(t, "the switch claims the target", func() bool { return len(proxy.held) > 0 })
	releaseClaim, claimedEpoch := <-proxy.held, describeCollection(t, c.Client, "target").WriteState.Epoch
	follower := startMirror(t, c, "source", "target")
	follower.waitForOutput("waiting for the end of a switch")
	require.Equal(t, claimedEpoch, describeCollection(t, c.Client, "target").WriteState.Epoch)

	proxy.holdNextCall(isSwitchCommit)
	require.NoError(t, releaseClaim())
	require.ErrorContains(t, switching.waitForExit(), "--fence-timeout 10s")
	require.Equal(t, client.Writable, describeCollection(t, c.Client, "source").WriteState.Mode)
	insertRows(t, c.Client, "source", client.Row{Key: "a", Vector: []float32{1, 1}})
	follower.waitUntilCaughtUp()
	follower.sendSignal(syscall.SIGTERM)
	require.Len(t, scanRowsByKey(t, c.Client, "target"), 1)
}

func TestMirrorKeepsTheSnapshotScheduleAndALongerRetention(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	follower := startMirror(t, c, "source", "target")
	follower.waitUntilCaughtUp()
	_, err := c.Client.SetTombstoneRetention(t.Context(), "source", 48*time.Hour)
	require.NoError(t, err)
	harness.WaitUntil(t, "the target has the longer retention", func() bool { return describeCollection(t, c.Client, "target").TombstoneRetention == 48*time.Hour })

	expected := client.SnapshotSchedule{Interval: time.Hour, Retention: 24 * time.Hour}
	require.NoError(t, c.Client.SetSnapshotSchedule(t.Context(), "source", expected))
	require.NoError(t, startMirror(t, c, "source", "target", "--switch-alias", "photos").waitForExit())
	schedule, err := c.Client.GetSnapshotSchedule(t.Context(), "target")
	require.NoError(t, err)
	require.Equal(t, expected, schedule)
}
