package quorumrecovery

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// frozenLogServer serves one record for each element of records, from position 1.
type frozenLogServer struct {
	peerpb.UnimplementedPeerServer
	records [][]record.Row
}

func (s *frozenLogServer) ReadFrozenLog(request *peerpb.ReadFrozenLogRequest, call peerpb.Peer_ReadFrozenLogServer) error {
	position := uint64(1)
	for _, rows := range s.records {
		if position > request.AfterPosition {
			encoded := record.Format{Dimension: 1}.Build([]record.Write{{Rows: rows}}).Bytes()
			if err := call.Send(&peerpb.FrozenRecord{FirstPosition: position, Record: encoded}); err != nil {
				return err
			}
		}
		position += uint64(len(rows))
	}
	return nil
}

// startFrozenLog returns a cluster whose node log-1 serves records.
func startFrozenLog(t *testing.T, records [][]record.Row) Cluster {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	peerpb.RegisterPeerServer(server, &frozenLogServer{records: records})
	go server.Serve(listener) //nolint:errcheck // It returns at Stop.
	t.Cleanup(server.Stop)
	meta := metatest.Start(t)
	meta.Store.RegisterNode(t.Context(), &metapb.Node{Name: "log-1", Role: metapb.RoleLog, Address: listener.Addr().String()})
	waittest.WaitUntil(t, time.Minute, time.Millisecond, "log-1 is registered", func() bool { return meta.Catalog.GetState().Nodes["log-1"] != nil })
	cluster := Cluster{Meta: meta.Store, Catalog: meta.Catalog, Objects: objectstore.NewMemory(), Connections: rpc.NewPool()}
	t.Cleanup(cluster.Connections.Close)
	return cluster
}

// copyUnappliedLog returns the last position of the copy of a log of 4 positions, of which 1 is applied. Of the 3 flushedRows, compaction has dropped those without a key.
func copyUnappliedLog(t *testing.T, records [][]record.Row, flushedRows []record.Row) uint64 {
	ctx, cluster := t.Context(), startFrozenLog(t, records)
	schema, err := cluster.Catalog.CreateCollection(ctx, &metapb.Collection{Name: "photos", Dimension: 1, ShardCount: 1}, nil)
	require.NoError(t, err)
	entry, err := bucket.NewShard(cluster.Objects, schema, 0).CreateSegment(ctx, manifest.SegmentID{End: 3, Epoch: 1, Sequence: 1}, func(writer *segment.Writer) error {
		for index, row := range flushedRows {
			if row.Key != nil {
				require.NoError(t, writer.Append(uint64(index+1), row))
			}
		}
		return nil
	})
	require.NoError(t, err)
	current, err := cluster.Meta.FenceShard(ctx, shard.ID{Collection: schema.Id}, "flush-0")
	require.NoError(t, err)
	require.NoError(t, cluster.Meta.CommitManifest(ctx, shard.ID{Collection: schema.Id}, current.AppendSeal(entry)))

	survivors := []replica{buildReplica(1, 2, 1, 4), buildReplica(2, 2, 1, 1)}
	survivors[0].Requirement = &peerpb.ReplicaRequirement{AwaitedNodes: []string{"log-3"}}
	plan := &Plan{Collection: schema, Shards: make([]ShardPlan, 1), survivors: map[uint32][]replica{0: survivors}}
	manifests, err := cluster.CopyShards(ctx, plan, 1)
	require.NoError(t, err)
	require.Equal(t, manifests[0].Checkpoint, plan.Shards[0].LastPosition)
	return manifests[0].Checkpoint
}

func requireCopiedPosition(t *testing.T, records [][]record.Row, flushedRows []record.Row, expectedPosition uint64) {
	t.Helper()
	require.Equal(t, expectedPosition, copyUnappliedLog(t, records, flushedRows))
}

func TestUnappliedLogIsKeptOnlyIfItHoldsTheFlushedRows(t *testing.T) {
	t.Parallel()
	newRow := func(key, attributes, vector string) record.Row {
		return record.Row{Key: []byte(key), Attributes: []byte(attributes), Vector: []byte(vector)}
	}
	a, b, c := newRow("a", "", "1111"), newRow("b", "x", "1111"), record.Row{Key: []byte("c"), Deleted: true}
	for name, test := range map[string]struct {
		records          [][]record.Row
		expectedPosition uint64
	}{
		"equal rows":                       {[][]record.Row{{a}, {b, c}, {a}}, 4},
		"another key":                      {[][]record.Row{{a}, {a, c}, {a}}, 3},
		"other attributes":                 {[][]record.Row{{a}, {newRow("b", "y", "1111"), c}, {a}}, 3},
		"another vector":                   {[][]record.Row{{a}, {newRow("b", "x", "2222"), c}, {a}}, 3},
		"an insert in place of a delete":   {[][]record.Row{{a}, {b, newRow("c", "", "1111")}, {a}}, 3},
		"a record across the checkpoint 3": {[][]record.Row{{a}, {b, c, a}}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			requireCopiedPosition(t, test.records, []record.Row{a, b, c}, test.expectedPosition)
		})
	}
}

func TestUnappliedLogIsKeptOnlyIfItSupersedesTheCompactedRows(t *testing.T) {
	t.Parallel()
	newInsert := func(key string) record.Row { return record.Row{Key: []byte(key), Vector: []byte("1111")} }
	a, b, c, deletion := newInsert("a"), newInsert("b"), newInsert("c"), record.Row{Key: []byte("b"), Deleted: true}
	requireCopiedPosition(t, [][]record.Row{{a}, {b, b}, {c}}, []record.Row{a, {}, b}, 4)
	requireCopiedPosition(t, [][]record.Row{{a}, {b, deletion}, {c}}, []record.Row{a, {}, {}}, 4)
	requireCopiedPosition(t, [][]record.Row{{a}, {deletion, b}, {c}}, []record.Row{a, {}, {}}, 3)
	requireCopiedPosition(t, [][]record.Row{{a}, {b, c}, {b}}, []record.Row{a, {}, c}, 3)
}

// The committed positions 2 and 3 deleted b and c. The log of a deposed leader deletes other keys there, and then inserts b.
func TestDeposedLeaderUndoesNoCompactedDelete(t *testing.T) {
	t.Parallel()
	a, b := record.Row{Key: []byte("a"), Vector: []byte("1111")}, record.Row{Key: []byte("b"), Vector: []byte("1111")}
	position := copyUnappliedLog(t, [][]record.Row{{a}, {{Key: []byte("x"), Deleted: true}, {Key: []byte("y"), Deleted: true}}, {b}}, []record.Row{a, {}, {}})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 3, position) })
}
