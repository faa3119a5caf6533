// Package backend is a gateway's access to the rest of the cluster, and its state for each collection.
package backend

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
)

// Catalog is the watched copy of the metadata, and the changes that are checked against it.
type Catalog interface {
	GetState() *metastore.CatalogState
	Sync(ctx context.Context) (*metastore.CatalogState, error)
	CreateCollection(ctx context.Context, schema *metapb.Collection, admission metastore.Admission) (*metapb.Collection, error)
	SoftDeleteCollection(ctx context.Context, request metastore.DropRequest, retention time.Duration) (*metapb.Collection, error)
	DrainNode(ctx context.Context, name string) (assignmentCount int, err error)
	DrainMetaNodePair(ctx context.Context, firstName, secondName string) error
	CancelDrain(ctx context.Context, name string) error
	DeclareNodeStopped(ctx context.Context, name string) error
	CreateIndex(ctx context.Context, collectionID uint64, targetRecall float64) error
	DropIndex(ctx context.Context, collectionID uint64) error
	SetAlias(ctx context.Context, aliasName, collectionName string, publish metastore.PublishAliases) (target *metapb.Collection, err error)
	CreateAlias(ctx context.Context, aliasName, collectionName string, publish metastore.PublishAliases) (target *metapb.Collection, err error)
	DeleteAlias(ctx context.Context, name string, publish metastore.PublishAliases) error
}

// Store is the metadata on the meta nodes.
type Store interface {
	ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error)
	GetRecordedCheckpoints(ctx context.Context, collectionID uint64) (*metapb.RecordedCheckpoints, error)
	UpdateIndex(ctx context.Context, collectionID uint64, update func(*metapb.Index) (isChanged bool)) error
	UpdateImports(ctx context.Context, update metastore.ImportUpdate) (metastore.ImportState, error)
}

// Log is the client of the log nodes.
type Log interface {
	Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult
	StartAppend(schema *metapb.Collection, writes []logclient.Write, onDone func([]logclient.AppendResult)) (abort func(cause error))
	ReadHeads(ctx context.Context, schema *metapb.Collection, request logclient.HeadsRequest) error
	GetLeader(schema *metapb.Collection, shardIndex uint32) string
}

// Cluster holds the dependencies that all parts of one gateway share.
type Cluster struct {
	// NodeName is the name of this gateway.
	NodeName      string
	Catalog       Catalog
	Store         Store
	SnapshotStore metastore.SnapshotStore
	// DropRetention is the time for which a dropped collection can be brought back.
	DropRetention time.Duration
	Log           Log
	// Clocks dates write tickets.
	Clocks  *clock.SampleTable
	Connect func(nodeName string) (grpc.ClientConnInterface, error)
	// CallNode is relay.CallNode.
	CallNode    func(ctx context.Context, nodeName string, call func(context.Context, grpc.ClientConnInterface) error) error
	Collections *CollectionCache
	Metrics     Metrics
	// RecallMeter is nil if recall is not measured.
	RecallMeter *recallmeter.Meter
	Logger      *slog.Logger
	// Panics may be nil.
	Panics *panics.Recorder
}
