package quorumrecovery

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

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
	// terms is nil, or parallel to records.
	terms []uint64
}

func (s *frozenLogServer) ReadFrozenLog(request *peerpb.ReadFrozenLogRequest, call peerpb.Peer_ReadFrozenLogServer) error {
	position := uint64(1)
	for index, rows := range s.records {
		if position > request.AfterPosition {
			encoded := record.Format{Dimension: 1}.Build([]record.Write{{Rows: rows}}).Bytes()
			response := &peerpb.FrozenRecord{FirstPosition: position, Record: encoded}
			if s.terms != nil {
				response.Term = s.terms[index]
			}
			if err := call.Send(response); err != nil {
				return err
			}
		}
		position += uint64(len(rows))
	}
	return nil
}

// startFrozenLog returns a cluster whose node log-1 serves records.
func startFrozenLog(t *testing.T, records [][]record.Row, terms ...uint64) Cluster {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	peerpb.RegisterPeerServer(server, &frozenLogServer{records: records, terms: terms})
	go server.Serve(listener) //nolint:errcheck // It returns at Stop.
	t.Cleanup(server.Stop)
	meta := metatest.Start(t)
	meta.Store.RegisterNode(t.Context(), &metapb.Node{Name: "log-1", Role: metapb.RoleLog, Address: listener.Addr().String()})
	waittest.WaitUntil(t, time.Minute, time.Millisecond, "log-1 is registered", func() bool { return meta.Catalog.GetState().Nodes["log-1"] != nil })
	cluster := Cluster{Meta: meta.Store, Catalog: meta.Catalog, Objects: objectstore.NewMemory(), Connections: rpc.NewPool()}
	t.Cleanup(cluster.Connections.Close)
	return cluster
}

// copyUnappliedLog returns the checkpoint of the copy of a shard whose best log has 4 positions of term 2, of which 1 is applied.
// The shard's checkpoint is 3, in an entry of checkpointTerm, and compaction has dropped the positions 2 and 3. An uncommitted seal
// holds uncommittedRowCount further positions.
func copyUnappliedLog(t *testing.T, checkpointTerm, uncommittedRowCount uint64) uint64 {
	a, b := record.Row{Key: []byte("a"), Vector: []byte("1111")}, record.Row{Key: []byte("b"), Vector: []byte("1111")}
	ctx, cluster := t.Context(), startFrozenLog(t, [][]record.Row{{a}, {{Key: []byte("x"), Deleted: true}, {Key: []byte("y"), Deleted: true}}, {b}})
	schema, err := cluster.Catalog.CreateCollection(ctx, &metapb.Collection{Name: "photos", Dimension: 1, ShardCount: 1}, nil)
	require.NoError(t, err)
	createSegment := func(id manifest.SegmentID, rowCount uint64) manifest.Segment {
		entry, err := bucket.NewShard(cluster.Objects, schema, 0).CreateSegment(ctx, id, func(writer *segment.Writer) error {
			for index := range rowCount {
				require.NoError(t, writer.Append(id.Start+index+1, a))
			}
			return nil
		})
		require.NoError(t, err)
		return entry
	}
	current, err := cluster.Meta.FenceShard(ctx, shard.ID{Collection: schema.Id}, "flush-0")
	require.NoError(t, err)
	current = current.AppendSeal(createSegment(manifest.SegmentID{End: 3, Epoch: 1, Sequence: 1}, 1))
	current.CheckpointEntry = buildManifest(3, checkpointTerm).CheckpointEntry
	require.NoError(t, cluster.Meta.CommitManifest(ctx, shard.ID{Collection: schema.Id}, current))
	if uncommittedRowCount > 0 {
		createSegment(manifest.SegmentID{Start: 3, End: 3 + uncommittedRowCount}, uncommittedRowCount)
	}

	survivors := []replica{buildReplica(1, 2, 1, 4), buildReplica(2, 2, 1, 1)}
	survivors[0].Requirement = &peerpb.ReplicaRequirement{AwaitedNodes: []string{"log-3"}}
	plan := buildGroupPlan(survivors, nil, current)
	plan.Collection = schema
	manifests, err := cluster.CopyShards(ctx, plan, 1)
	require.NoError(t, err)
	require.Equal(t, manifests[0].Checkpoint, plan.Shards[0].LastPosition)
	require.Zero(t, manifests[0].CheckpointEntry, "the copy has another log")
	return manifests[0].Checkpoint
}

// The committed positions 2 and 3 deleted b and c. The log of a deposed leader deletes other keys there, and then inserts b.
func TestDeposedLeaderUndoesNoCompactedDelete(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 3, copyUnappliedLog(t, 3, 0))
	require.EqualValues(t, 3, copyUnappliedLog(t, 0, 0), "the manifest has no term")
}

func TestUnappliedLogContinuesCompactedRows(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 4, copyUnappliedLog(t, 2, 0))
}

func TestCopyKeepsAnUncommittedSealThatIsLongerThanTheLogs(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 5, copyUnappliedLog(t, 2, 2))
}
