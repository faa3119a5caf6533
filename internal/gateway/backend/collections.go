package backend

import (
	"context"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// CatalogSyncTimeout covers an election among the meta nodes.
const CatalogSyncTimeout = 3 * time.Second

// CollectionNamePattern matches the valid names.
var CollectionNamePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{0,63}$`)

// Collection is a gateway's state for one collection ID.
type Collection struct {
	Schema      *metapb.Collection
	formattedID string
	// ScopeError is set if the caller may only learn the outcome of a write that the log has already recorded.
	ScopeError error
	Space      vector.Space
	// Attributes is nil unless the collection declares its attributes.
	Attributes *attributeschema.Schema
	// AllShards holds 0 to ShardCount-1 and is never modified.
	AllShards []uint32
	// ServedPositions[s] is the highest applied position of shard s in any read of this gateway. It never decreases.
	ServedPositions []atomic.Uint64
	// HasVersions is set once the gateway has learned that rows have versions, which later writes must read and keep.
	HasVersions atomic.Bool
	// observedEpoch belongs to ListPredecessors.
	observedEpoch atomic.Pointer[observedEpoch]
	// RowEstimate and Routes belong to package fanout.
	RowEstimate atomic.Int64
	Routes      atomic.Value
	InsertGate  admission.InsertGate
	SearchGates [admission.SearchKindCount]admission.SearchGate
}

func NewCollection(schema *metapb.Collection) *Collection {
	// The declarations were validated before they were stored.
	declared, _ := attributeschema.New(getAttributeTypes(schema))
	return &Collection{
		Attributes:      declared,
		Schema:          schema,
		formattedID:     shard.FormatCollectionID(schema.Id),
		Space:           vector.Space{Dimension: int(schema.Dimension), Metric: vector.Metric(schema.Metric), Type: vectortype.Type(schema.VectorType)},
		AllShards:       ListIndexes(int(schema.ShardCount)),
		ServedPositions: make([]atomic.Uint64, schema.ShardCount),
		InsertGate:      admission.InsertGate{CollectionName: schema.Name},
	}
}

// MatchesID reports whether a request with expectedID, which may be empty, can use the collection.
func (c *Collection) MatchesID(expectedID string) bool {
	return expectedID == "" || expectedID == c.formattedID
}

// AdvanceServedPosition raises ServedPositions[shardIndex] to position.
func (c *Collection) AdvanceServedPosition(shardIndex uint32, position uint64) {
	parallel.StoreMaximum(&c.ServedPositions[shardIndex], position)
}

// CollectionCache resolves the names of collections and aliases. It contacts the meta nodes only for a name that it does not know.
type CollectionCache struct {
	catalog Catalog
	byID    sync.Map // uint64 to *Collection
	// aliasLeaseStart is nil before the first lease.
	aliasLeaseStart     atomic.Pointer[time.Time]
	readAliasesRevision ReadAliasesRevision
	// ProcessLease is nil in a gateway that is never retired.
	ProcessLease *ProcessLease
}

// NewCollectionCache returns an empty cache of the collections in catalog.
func NewCollectionCache(catalog Catalog, readAliasesRevision ReadAliasesRevision) *CollectionCache {
	return &CollectionCache{catalog: catalog, readAliasesRevision: readAliasesRevision}
}

// FindCached returns nil if the local catalog does not have name, if that is an alias whose target may be outdated, or if the gateway may be retired.
func (c *CollectionCache) FindCached(name string) *Collection {
	// The check follows the lookup, which therefore has used no state after a retirement.
	if cached := c.findInCatalog(name); c.ProcessLease == nil || c.ProcessLease.isValid() {
		return cached
	}
	return nil
}

func (c *CollectionCache) findInCatalog(name string) *Collection {
	if schema := c.catalog.GetState().CollectionsByName[name]; schema != nil {
		return c.GetState(schema)
	}
	if !c.hasAliasLease() {
		return nil
	}
	// This state is at least as recent as the one that the check has passed.
	state := c.catalog.GetState()
	if schema := state.ResolveName(name); schema != nil && state.AliasAnnouncements[name] == 0 {
		return c.GetState(schema)
	}
	return nil
}

// ResolveName returns the collection that has name, or NOT_FOUND.
func (c *CollectionCache) ResolveName(ctx context.Context, name string) (*Collection, error) {
	if cached := c.FindCached(name); cached != nil {
		return cached, nil
	}
	if !CollectionNamePattern.MatchString(name) {
		return nil, apierror.NewCollectionNotFound(name)
	}
	state, err := c.SyncCatalog(ctx)
	if err != nil {
		// The alias lease may have been renewed meanwhile, as after a pause.
		if cached := c.FindCached(name); cached != nil {
			return cached, nil
		}
		return nil, err
	}
	if schema := state.ResolveName(name); schema != nil {
		return c.GetState(schema), nil
	}
	return nil, apierror.NewCollectionNotFound(name)
}

// findExpectedID is ResolveName, but fails unless the collection has expectedID or that is empty.
// Through an alias, expectedID can also select an earlier target.
func (c *CollectionCache) findExpectedID(ctx context.Context, name, expectedID string) (*Collection, error) {
	id, err := ParseExpectedID(expectedID)
	if err != nil {
		return nil, err
	}
	if id == metastore.AnyCollectionID {
		return c.ResolveName(ctx, name)
	}
	findSchema := func(state *metastore.CatalogState) *metapb.Collection {
		if state.ResolveName(name).GetId() == id || state.IsAliasTarget(name, id) && !state.SoftDeleted[id] {
			return state.Collections[id]
		}
		return nil
	}
	isNameCurrent := c.FindCached(name) != nil
	state := c.catalog.GetState()
	if !state.IsDropped(id) && (!isNameCurrent || findSchema(state) == nil) {
		// The alias lease may be renewed during a sync that fails, as after a pause.
		_, err = c.SyncCatalog(ctx)
		isNameCurrent = c.FindCached(name) != nil
		if state = c.catalog.GetState(); err != nil && (!isNameCurrent || findSchema(state) == nil) {
			return nil, err
		}
	}
	if schema := findSchema(state); schema != nil {
		return c.GetState(schema), nil
	}
	return nil, apierror.NewCollectionIDNotFound(name, id)
}

// SyncCatalog returns a linearizable catalog state.
func (c *CollectionCache) SyncCatalog(ctx context.Context) (*metastore.CatalogState, error) {
	ctx, cancel := context.WithTimeout(ctx, CatalogSyncTimeout)
	defer cancel()
	state, err := c.catalog.Sync(ctx)
	if err != nil {
		return nil, apierror.New(codes.Unavailable, "the meta nodes are unavailable: %v", err)
	}
	if c.ProcessLease != nil && c.ProcessLease.catalog.IsGatewayRetired() {
		return nil, apierror.New(codes.Unavailable, "this gateway was replaced or drained while it had no lease, and has not registered again; use another gateway")
	}
	return state, nil
}

// GetState returns the state of a collection that the catalog has or had.
func (c *CollectionCache) GetState(schema *metapb.Collection) *Collection {
	state, exists := c.byID.Load(schema.Id)
	if !exists {
		c.evictDropped()
		state, _ = c.byID.LoadOrStore(schema.Id, NewCollection(schema))
	}
	return state.(*Collection)
}

func (c *CollectionCache) evictDropped() {
	dropped := c.catalog.GetState().Dropped
	for collectionID := range c.byID.Range {
		if dropped[collectionID.(uint64)] {
			c.byID.Delete(collectionID)
		}
	}
}

// CheckNotFenced returns an error once a recovery has begun to copy target, or has replaced it, and once a drop has begun to
// keep its last state. Either may lack a write that commits afterwards. It also fails while the object store contradicts the logs or the metadata.
func (c *CollectionCache) CheckNotFenced(target *Collection) error {
	state := c.catalog.GetState()
	if state.CollectionSnapshots[target.Schema.Id] != nil {
		return apierror.NewCollectionIDNotFound(target.Schema.Name, target.Schema.Id)
	}
	if state.Fenced[target.Schema.Id] || state.Dropped[target.Schema.Id] && !c.IsNameDropped(target) {
		return apierror.New(codes.Unavailable, "collection %q is frozen by veclog recover", target.Schema.Name)
	}
	if state.Replacing[target.Schema.Id] {
		return apierror.New(codes.Unavailable, "collection %q is being replaced by veclog restore", target.Schema.Name)
	}
	if conflict := state.GetHistoryConflict(target.Schema.Id); conflict != "" {
		return apierror.New(codes.Unavailable, "%s", conflict)
	}
	return nil
}

// CheckNotDropped returns a retryable error once the catalog shows that target is dropped or replaced. So it does under the fence
// of a restore, which frees the name without waiting for this gateway again.
func (c *CollectionCache) CheckNotDropped(target *Collection) error {
	if state := c.catalog.GetState(); state.IsDropped(target.Schema.Id) || state.Replacing[target.Schema.Id] {
		return apierror.NewCollectionReplaced(target.Schema.Name)
	}
	return nil
}

// IsNameDropped reports whether the catalog shows a drop of target. A recovery also writes a tombstone,
// but it moves the name to a new ID atomically, so the name never stops existing.
func (c *CollectionCache) IsNameDropped(target *Collection) bool {
	state := c.catalog.GetState()
	return state.IsDropped(target.Schema.Id) && len(state.CollectionsByName[target.Schema.Name].GetInitialPositions()) == 0
}

// DescribeCollection is DescribeSchema with the settings that state has changed since the collection's creation.
func DescribeCollection(state *metastore.CatalogState, schema *metapb.Collection) *veclogv1.Collection {
	described := DescribeSchema(state.ApplyTombstoneRetention(schema))
	stored := state.WriteStates[schema.Id]
	described.WriteState, described.PredecessorIds = writestate.Describe(stored), writestate.FormatPredecessorIDs(stored)
	return described
}

// DescribeSchema returns the public form of a new collection with schema.
func DescribeSchema(schema *metapb.Collection) *veclogv1.Collection {
	described := &veclogv1.Collection{
		Name:           schema.Name,
		Dimension:      schema.Dimension,
		VectorType:     vectortype.Type(schema.VectorType).String(),
		Metric:         strings.ToLower(strings.TrimPrefix(schema.Metric.String(), "METRIC_")),
		ShardCount:     schema.ShardCount,
		SealInterval:   durationpb.New(time.Duration(schema.SealIntervalNs)),
		Id:             shard.FormatCollectionID(schema.Id),
		LogGroupCount:  schema.LogGroupCount,
		AttributeTypes: getAttributeTypes(schema),
		WriteState:     writestate.Describe(nil),
	}
	if schema.TombstoneRetentionNs != 0 {
		described.TombstoneRetention = durationpb.New(time.Duration(schema.TombstoneRetentionNs))
	}
	return described
}

func getAttributeTypes(schema *metapb.Collection) map[string]string {
	typesByName := make(map[string]string, len(schema.AttributeDeclarations))
	for _, declaration := range schema.AttributeDeclarations {
		typesByName[declaration.Name] = declaration.Type
	}
	return typesByName
}

// ParseExpectedID returns metastore.AnyCollectionID for an empty text.
func ParseExpectedID(text string) (uint64, error) {
	if text == "" {
		return metastore.AnyCollectionID, nil
	}
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == metastore.AnyCollectionID || !strings.EqualFold(text, shard.FormatCollectionID(id)) {
		return 0, apierror.NewInvalid("expected_id: value is %.64q, expected a nonzero collection ID of 16 hexadecimal digits", text)
	}
	return id, nil
}
