package test

import (
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// setWriteMode makes one step of a switch or a mirror, and returns the new description.
func setWriteMode(t *testing.T, c *client.Client, name string, mode client.WriteMode, peer client.Collection) client.Collection {
	_, err := c.SetWriteState(harness.NewContext(t), &veclogv1.SetWriteStateRequest{
		Collection: name, ExpectedEpoch: new(describeCollection(t, c, name).WriteState.Epoch), Mode: string(mode), Peer: peer.Name, PeerId: peer.ID,
		FenceTimeout: durationpb.New(time.Hour),
	})
	require.NoError(t, err)
	return describeCollection(t, c, name)
}

func buildSwitchRequest(source, target client.Collection, alias string) *veclogv1.CompleteSwitchRequest {
	state := &veclogv1.WriteState{Mode: string(source.WriteState.Mode), Epoch: source.WriteState.Epoch, PeerId: source.WriteState.PeerID}
	return &veclogv1.CompleteSwitchRequest{
		Collection: target.Name, ExpectedId: target.ID, ExpectedEpoch: target.WriteState.Epoch, Alias: alias,
		Source: &veclogv1.Collection{Name: source.Name, Id: source.ID, WriteState: state},
	}
}

// requireWritesRefused requires that each kind of write fails with code. The collection must have the key "a".
func requireWritesRefused(t *testing.T, c *client.Client, name string, code codes.Code, options ...client.WriteOption) {
	t.Helper()
	requireWritesRefusedWithAny(t, c, name, []codes.Code{code}, options...)
}

func requireWritesRefusedWithAny(t *testing.T, c *client.Client, name string, expectedCodes []codes.Code, options ...client.WriteOption) {
	t.Helper()
	ctx, options := harness.NewContext(t), append(options, client.WithoutRetries())
	_, insertErr := c.Insert(ctx, name, []client.Row{{Key: "refused", Vector: []float32{1, 1}}}, options...)
	_, updateErr := c.Update(ctx, name, []client.RowUpdate{{Key: "absent", Set: map[string]any{"b": 1}}}, options...)
	_, deleteErr := c.Delete(ctx, name, []string{"a"}, options...)
	_, filterErr := c.DeleteByFilter(ctx, name, `key == "a"`, options...)
	// The successor or the source may have a match that this collection lacks.
	_, unmatchedErr := c.DeleteByFilter(ctx, name, `key == "absent"`, options...)
	for _, err := range []error{insertErr, updateErr, deleteErr, filterErr, unmatchedErr} {
		require.Contains(t, expectedCodes, status.Code(err), "%v", err)
	}
	var failure *client.Error
	require.ErrorAs(t, insertErr, &failure)
	require.Equal(t, []int{0}, failure.RefusedRows)
}

// prepareResend points the alias "photos" to source, and returns a function that sends one insert with a fixed request ID through it.
func prepareResend(t *testing.T, c *harness.Cluster, source client.Collection) (resend func() client.WriteResult) {
	setAlias(t, c.Client, "photos", source.Name)
	insertRows(t, c.Client, "photos", client.Row{Key: "a", Vector: []float32{1, 1}, Version: 2})
	return func() client.WriteResult {
		rows := append(buildNumberedRows("key-", 20), client.Row{Key: "a", Vector: []float32{2, 2}, Version: 1})
		result, err := c.Client.Insert(harness.NewContext(t), "photos", rows, client.WithExpectedID(source.ID), client.WithRequestID("committed"))
		require.NoError(t, err)
		require.Equal(t, []string{"a"}, result.SkippedKeys)
		return result
	}
}

func requireStatusProblem(t *testing.T, c *client.Client, expected string) {
	t.Helper()
	report, err := c.GetStatus(harness.NewContext(t))
	require.NoError(t, err)
	require.Contains(t, strings.Join(report.Problems, "\n"), expected)
}

func TestRetryKeepsItsOutcomeInEveryStepOfASwitch(t *testing.T) {
	t.Parallel()
	c, ctx := harness.StartCluster(t, smallClusterConfig), harness.NewContext(t)
	source := createMirrorSource(t, c.Client, "v1")
	createMirrorSource(t, c.Client, "v2")
	pinned, resend := client.WithExpectedID(source.ID), prepareResend(t, c, source)
	first := resend()

	successor := setWriteMode(t, c.Client, "v2", client.Standby, source)
	source = setWriteMode(t, c.Client, "v1", client.Fenced, successor)
	requireStatusProblem(t, c.Client, "collection v1 is fenced for a switch to v2")
	c.RestartNodes("log")
	require.Equal(t, first.ShardPositions, resend().ShardPositions)
	requireWritesRefused(t, c.Client, "photos", codes.Unavailable)

	_, err := c.Client.CompleteSwitch(ctx, buildSwitchRequest(source, successor, "photos"))
	require.NoError(t, err)
	require.Equal(t, first.ShardPositions, resend().ShardPositions)
	requireWritesRefused(t, c.Client, "photos", codes.NotFound, pinned)
	requireWritesRefused(t, c.Client, "v1", codes.FailedPrecondition)
	require.Len(t, scanRowsByKey(t, c.Client, "v1"), 21)
	require.Empty(t, scanRowsByKey(t, c.Client, "v2"))

	_, err = c.Client.PromoteCollection(ctx, "v1", false)
	require.ErrorIs(t, err, client.ErrConflict)
	_, err = c.RunCommand("collection", "promote", "v1", "--force")
	require.NoError(t, err)
	insertRows(t, c.Client, "v1", client.Row{Key: "b", Vector: []float32{1, 1}})
}

// A source is retired before the promotion if its successor is in another cluster, or below feature version 6.
func TestRetryKeepsItsOutcomeBetweenTheRetirementAndThePromotion(t *testing.T) {
	t.Parallel()
	for name, isSuccessorLocal := range map[string]bool{"between clusters": false, "feature version 5": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.StartCluster(t, smallClusterConfig)
			// The source's cluster knows only the name and the ID of a successor in another cluster.
			successor, expectedAliasCode := client.Collection{Name: "v2", ID: "0123456789abcdef"}, codes.FailedPrecondition
			if isSuccessorLocal {
				holdEmptyClusterAtVersion(t, c, feature.Version5)
				successor, expectedAliasCode = createMirrorSource(t, c.Client, "v2"), codes.Unavailable
			}
			source := createMirrorSource(t, c.Client, "v1")
			resend := prepareResend(t, c, source)
			first := resend()
			if isSuccessorLocal {
				setWriteMode(t, c.Client, "v2", client.Standby, source)
			}
			source = setWriteMode(t, c.Client, "v1", client.Fenced, successor)
			_, err := c.Client.SetWriteState(harness.NewContext(t), &veclogv1.SetWriteStateRequest{
				Collection: "v1", ExpectedEpoch: &source.WriteState.Epoch, Mode: string(client.Retired),
				Peer: successor.Name, PeerId: successor.ID, IsSwitching: !isSuccessorLocal,
			})
			require.NoError(t, err)

			requireStatusProblem(t, c.Client, "its successor v2 is not known to be promoted")
			require.Equal(t, first.ShardPositions, resend().ShardPositions)
			requireWritesRefused(t, c.Client, "photos", expectedAliasCode)
			requireWritesRefused(t, c.Client, "v1", codes.FailedPrecondition)
			require.Len(t, scanRowsByKey(t, c.Client, "v1"), 21)
		})
	}
}

func TestDeleteByFilterContinuesOnTheSuccessor(t *testing.T) {
	t.Parallel()
	for name, version := range map[string]feature.Version{"feature version 5": feature.Version5, "feature version 6": feature.Version6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ctx := harness.StartCluster(t, smallClusterConfig), harness.NewContext(t)
			if version == feature.Version5 {
				holdEmptyClusterAtVersion(t, c, version)
			}
			source, successor := createMirrorSource(t, c.Client, "v1"), createMirrorSource(t, c.Client, "v2")
			for _, name := range []string{"v1", "v2"} {
				insertRows(t, c.Client, name, buildNumberedRows("key-", 2)...)
			}
			setAlias(t, c.Client, "photos", "v1")
			// Below version 6 the first attempt finds a retired source. From then on the source is retired between two attempts.
			if version == feature.Version5 {
				setWriteMode(t, c.Client, "v1", client.Fenced, successor)
				setWriteMode(t, c.Client, "v1", client.Retired, successor)
			} else {
				successor = setWriteMode(t, c.Client, "v2", client.Standby, source)
				source = setWriteMode(t, c.Client, "v1", client.Fenced, successor)
			}
			switchAlias := sync.OnceFunc(func() {
				if version == feature.Version5 {
					setAlias(t, c.Client, "photos", "v2")
					return
				}
				_, err := c.Client.CompleteSwitch(ctx, buildSwitchRequest(source, successor, "photos"))
				require.NoError(t, err)
			})
			result, err := c.Client.DeleteByFilter(ctx, "photos", `key == "key-0"`, client.WithFailureObserver(func(*client.Error) { switchAlias() }))
			require.NoError(t, err)
			require.Equal(t, uint64(1), result.DeletedCount)
			require.Equal(t, client.Retired, describeCollection(t, c.Client, "v1").WriteState.Mode)
			require.Len(t, scanRowsByKey(t, c.Client, "v1"), 2)
			require.Len(t, scanRowsByKey(t, c.Client, "v2"), 1)
		})
	}
}

func TestNewStandbyAcceptsNoWriteBeforeItsFence(t *testing.T) {
	t.Parallel()
	createStandby := func(t *testing.T, c *client.Client) {
		schema := createMirrorSource(t, c, "source")
		schema.Name = "standby"
		_, err := c.CreateStandby(t.Context(), schema)
		require.NoError(t, err)
	}
	t.Run("feature version 5", func(t *testing.T) {
		t.Parallel()
		c := harness.StartCluster(t, smallClusterConfig)
		holdEmptyClusterAtVersion(t, c, feature.Version5)
		createStandby(t, c.Client)
		requireWritesRefused(t, c.Client, "standby", codes.Unavailable)
	})
	t.Run("feature version 6", func(t *testing.T) {
		t.Parallel()
		c := harness.StartCluster(t, smallClusterConfig)
		createStandby(t, c.Client)
		// The cluster commits the fence by itself, which changes the refusal at any time.
		requireWritesRefusedWithAny(t, c.Client, "standby", []codes.Code{codes.Unavailable, codes.FailedPrecondition})
		require.Empty(t, scanRowsByKey(t, c.Client, "standby"))
	})
}

func TestWriteStateIsRefusedUntilTheUpgradeCompletes(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	holdEmptyClusterAtVersion(t, c, feature.Version4)
	createSmallCollection(t, c.Client, "photos", 2)
	_, err := c.Client.DemoteCollection(t.Context(), "photos")
	require.ErrorContains(t, err, "feature version 4, expected at least 5")
	_, err = c.Client.CreateStandby(t.Context(), client.Collection{Name: "standby", Dimension: 2, Metric: client.L2})
	require.ErrorContains(t, err, "requires a tombstone_retention")
	insertRows(t, c.Client, "photos", client.Row{Key: "a", Vector: []float32{1, 1}})
}

func TestWriteStateOverHTTP(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	api := newHTTPAPI(t, c)
	createMirrorSource(t, c.Client, "photos")
	readMode := func() any {
		return api.send(http.MethodGet, "/photos", "", http.StatusOK).fields["write_state"].(map[string]any)["mode"]
	}
	require.Equal(t, "writable", readMode())
	for body, expected := range map[string]string{
		`{}`: "mode", `{"mode": "STANDBY"}`: "mode", `{"mode": "fenced"}`: "peer", `{"mode": "writable", "peer": "a"}`: "peer",
		`{"mode": "standby", "switch_alias": "a"}`: "switch_alias", `{"mode": "writable", "switch_alias": "."}`: "switch_alias", `{"mode": "standby", "mirror_producer_id": "AAAA"}`: "mirror_producer_id",
	} {
		api.requireRejection("/photos/write-state", body, http.StatusBadRequest, expected)
	}
	api.post("/photos/write-state", `{"mode": "standby", "expected_epoch": 1}`, http.StatusConflict)
	api.post("/photos/write-state", `{"mode": "writable", "switch_alias": "photos"}`, http.StatusConflict)
	api.post("/photos/write-state", `{"mode": "standby", "expected_epoch": 0}`, http.StatusOK)
	require.Equal(t, "standby", readMode())
	api.requireRejection("/photos/delete", `{"keys": ["a"]}`, http.StatusBadRequest, "is a standby")
	api.post("/photos/write-state", `{"mode": "writable"}`, http.StatusOK)
	api.post("/photos/delete", `{"keys": ["a"]}`, http.StatusOK)
}

func TestCopiesOfAFencedCollectionAreWritable(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	insertRows(t, c.Client, "source", client.Row{Key: "a", Vector: []float32{1, 1}, Version: 3})
	expected, backupURL := scanRowsByKey(t, c.Client, "source"), "file://"+t.TempDir()
	require.NoError(t, startMirror(t, c, "source", "standby", "--until-caught-up").waitForExit())
	requireWritesRefused(t, c.Client, "standby", codes.FailedPrecondition)
	for _, mode := range []client.WriteMode{client.Fenced, client.Retired} {
		setWriteMode(t, c.Client, "source", mode, client.Collection{Name: "remote", ID: "0123456789abcdef"})
	}
	runCommand := func(arguments ...string) {
		_, err := c.RunCommand(arguments...)
		require.NoError(t, err, arguments)
	}
	runCommand("backup", "--to", backupURL)
	for _, name := range []string{"source", "standby"} {
		runCommand("restore", "--from", backupURL, "--collection", name, "--as", name+"_restored")
		runCommand("collection", "drop", name)
		runCommand("collection", "undrop", name)
		for _, copyName := range []string{name, name + "_restored"} {
			require.Equal(t, expected, scanRowsByKey(t, c.Client, copyName))
			insertRows(t, c.Client, copyName, client.Row{Key: "b", Vector: []float32{1, 1}})
		}
	}

	runCommand("collection", "demote", "standby")
	mirror := startMirror(t, c, "source", "standby")
	mirror.waitUntilCaughtUp()
	runCommand("flush", "standby")
	purgedID := describeCollection(t, c.Client, "standby").ID
	hasSegments := func() (isFound bool) {
		require.NoError(t, filepath.WalkDir(filepath.Join(c.DataDirectory, "objects"), func(path string, _ fs.DirEntry, _ error) error {
			isFound = isFound || strings.Contains(path, purgedID) && strings.HasSuffix(path, ".arrow")
			return nil
		}))
		return isFound
	}
	require.True(t, hasSegments())
	runCommand("collection", "drop", "standby", "--purge")
	require.Error(t, mirror.waitForExit(), "a mirror does not create its purged target again")
	harness.WaitUntil(t, "the purge has erased the segments", func() bool { return !hasSegments() })
}
