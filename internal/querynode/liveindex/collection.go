package liveindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// checkInterval is the period of an indexed collection's background checks.
	checkInterval = time.Second
	// objectTimeout and minObjectRate, in bytes per second, bound the read of an index object.
	objectTimeout  = 5 * time.Second
	minObjectRate  = 4 << 20
	fileRetryDelay = 30 * time.Second
	// The read of an index file takes a slot for each fileSlotRowCount rows, up to maxFileSlotCount. Small files wait for round trips,
	// so many are read at once. Large ones wait for the CPU, so there is one for each core, and at least minFileReaderCount.
	fileSlotRowCount, maxFileSlotCount, minFileReaderCount = 8192, 8, 8
	// MemoryMargin times their size must be available to build lists, so that they are not discarded again at once.
	MemoryMargin = 1.2
	// ServingMemoryShare of the memory limit is for serving lists. They take the rest only while it is a mirror's turn to be without lists.
	ServingMemoryShare = 0.8
)

var errInsufficientMemory = errors.New("raise --memory-limit or add query nodes")

func getReadTimeout(size int64) time.Duration {
	return objectTimeout + time.Duration(size/minObjectRate)*time.Second
}

// Role is a node's relation to the other nodes of a collection.
type Role struct {
	// IsLeader is true on the one node that trains extensions, calibrates and asks for training.
	IsLeader bool
	// LiveMirrors are the other live nodes that serve one of the node's shards.
	LiveMirrors []string
	// SetShardCount is the number of shards in a mirror set of the leader. It is 0 on other nodes, and while shards move.
	SetShardCount int
	// HasOlderNodes is set while the feature version is below 5.
	HasOlderNodes bool
}

// Collection is the index of one collection on one node. It has lists for at most two base codebooks: the one that
// answers searches, and a newer one that is being built.
type Collection struct {
	*Node
	schema *metapb.Collection
	space  vector.Space
	logger *slog.Logger
	cancel context.CancelFunc
	done   chan struct{}

	// metadata is nil while the collection has no index.
	metadata atomic.Pointer[metapb.Index]
	role     atomic.Pointer[Role]
	changed  wait.Signal
	// terms is nil until SetTerms.
	terms atomic.Pointer[termindex.Collection]
	// started is closed after the first attempt to load a codebook, or once it is known that there is none.
	started chan struct{}
	// serving is nil while searches are exact.
	serving atomic.Pointer[codebookLists]
	// problem is nil, or why the node has no lists for the current codebook.
	problem atomic.Pointer[error]
	// maintenanceLock covers sweeps and the build of a new base, and evictionLock the time without serving lists.
	maintenanceLock, evictionLock *mirrorLock

	mutex sync.Mutex
	// listSets is replaced, never modified. The newest is last.
	listSets []*codebookLists
	shards   map[*Shard]bool

	// Only the goroutine uses the field below.
	// waiting keeps a codebook while its lists do not fit.
	waiting loadedCodebook
}

// StartCollection returns an index that follows SetMetadata until Stop. metadata may be nil.
func (n *Node) StartCollection(ctx context.Context, schema *metapb.Collection, space vector.Space, metadata *metapb.Index) *Collection {
	c := &Collection{
		Node: n, schema: schema, space: space, logger: n.Logger.With("collection", schema.Name),
		done: make(chan struct{}), changed: wait.NewSignal(), started: make(chan struct{}), shards: map[*Shard]bool{},
	}
	c.metadata.Store(metadata)
	c.role.Store(&Role{})
	c.maintenanceLock = &mirrorLock{collection: c, getHolders: func(index *metapb.Index) *[]string { return &index.MaintenanceLockHolders }}
	c.evictionLock = &mirrorLock{collection: c, getHolders: func(index *metapb.Index) *[]string { return &index.EvictionLockHolders }}
	ctx, c.cancel = context.WithCancel(ctx)
	go c.run(ctx)
	return c
}

// Stop frees the lists.
func (c *Collection) Stop() {
	c.cancel()
	<-c.done
}

// SetMetadata takes the catalog's current entry, or nil.
func (c *Collection) SetMetadata(metadata *metapb.Index, role Role) {
	c.role.Store(&role)
	if c.metadata.Swap(metadata) != metadata {
		c.changed.Notify()
	}
}

// SetTerms takes the term index of the same shards, whose attributes then get codes in the lists.
func (c *Collection) SetTerms(terms *termindex.Collection) { c.terms.Store(terms) }

// WaitUntilStarted returns once IsServing reports whether a shard that is loaded now will be searched through the lists.
func (c *Collection) WaitUntilStarted(ctx context.Context) error {
	select {
	case <-c.started:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// IsServing reports whether searches use the lists.
func (c *Collection) IsServing() bool { return c.serving.Load() != nil }

// IsBuilding reports whether the collection has a list set that does not serve yet. Its present use of cores and memory is then temporary.
func (c *Collection) IsBuilding() bool {
	return slices.ContainsFunc(c.getListSets(), func(g *codebookLists) bool { return g != c.serving.Load() })
}

// GetStatus returns nil if the collection has no index.
func (c *Collection) GetStatus() *querypb.IndexStatus {
	metadata := c.metadata.Load()
	if metadata == nil {
		return nil
	}
	status := &querypb.IndexStatus{CollectionId: c.schema.Id, AwaitsCalibration: awaitsCalibration(metadata)}
	if serving := c.serving.Load(); serving != nil {
		status.CodebookId = serving.id
	}
	if current := c.findLists(metadata.GetCodebook().GetId()); current != nil {
		rowCount, _ := countLiveRows(c.listShards())
		status.Progress = min(1, float64(current.getLists().GetRowCount()+1)/float64(rowCount+1))
	}
	if problem := c.problem.Load(); problem != nil {
		status.Error, status.LacksMemory = (*problem).Error(), errors.Is(*problem, errInsufficientMemory)
	}
	return status
}

func (c *Collection) listShards() []*Shard {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.shards))
}

func (c *Collection) getListSets() []*codebookLists {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listSets
}

// findLists returns nil, or the list set of a base.
func (c *Collection) findLists(codebookID uint64) *codebookLists {
	for _, g := range c.getListSets() {
		if g.id == codebookID {
			return g
		}
	}
	return nil
}

// countLiveRows sums over the loaded ones among shards.
func countLiveRows(shards []*Shard) (rowCount int64, loadedShardCount int) {
	for _, s := range shards {
		if view, isLoaded := s.acquireView(); isLoaded {
			rowCount, loadedShardCount = rowCount+view.LiveRowCount(), loadedShardCount+1
			view.Release()
		}
	}
	return rowCount, loadedShardCount
}

func (c *Collection) run(ctx context.Context) {
	defer close(c.done)
	defer c.closeLists(func(*codebookLists) bool { return true })
	markStarted := sync.OnceFunc(func() { close(c.started) })
	for ctx.Err() == nil {
		metadata := c.metadata.Load()
		err := c.reconcileLists(ctx, metadata)
		markStarted()
		c.reportProblem(err)
		var nextCheck <-chan time.Time
		if metadata != nil {
			c.maintenanceLock.updateHolders(ctx, metadata)
			c.evictionLock.updateHolders(ctx, metadata)
			c.requestTrainingIfNeeded(ctx, metadata, err)
			c.removeUnusedExtensions(ctx, metadata)
			nextCheck = time.After(checkInterval)
		}
		select {
		case <-c.changed:
		case <-nextCheck:
		case <-ctx.Done():
		}
	}
}

func (c *Collection) reportProblem(err error) {
	if err == nil {
		c.problem.Store(nil)
	} else if c.problem.Swap(&err) == nil {
		c.logger.Warn("cannot build the lists of the index", "error", err)
	}
}

// reconcileLists leaves lists for the codebook of metadata, which may be nil, and for the serving one until those are complete.
func (c *Collection) reconcileLists(ctx context.Context, metadata *metapb.Index) error {
	current, serving := metadata.GetCodebook(), c.serving.Load()
	c.closeLists(func(g *codebookLists) bool {
		return current == nil || g.id != current.Id && (serving == nil || g.id != serving.id)
	})
	c.evictListsIfNeeded()
	if current == nil {
		c.waiting = loadedCodebook{}
		return nil
	}
	var servingErr error
	if serving = c.serving.Load(); serving != nil && serving.id != current.Id {
		// The leader removes the extensions of a base that it has replaced.
		if len(listExtensions(metadata, serving.id)) > 0 {
			servingErr = c.followExtensions(ctx, metadata, serving.id)
		}
		if metadata.TrainingRequest != nil && c.findLists(current.Id) == nil {
			// The codebook is already outgrown.
			return servingErr
		}
	}
	if c.findLists(current.Id) == nil {
		if c.waiting.id != current.Id {
			codebook, err := c.loadCodebook(ctx, current)
			if err != nil {
				return fmt.Errorf("load codebook %016x: %w", current.Id, err)
			}
			c.waiting = loadedCodebook{id: current.Id, codebook: codebook}
		}
		if err := c.openLists(ctx, metadata, c.waiting); err != nil {
			return err
		}
	}
	err := c.followExtensions(ctx, metadata, current.Id)
	// Without its extensions, a new base could make searches much slower than the serving one, unless those cannot be built.
	g, serving := c.findLists(current.Id), c.serving.Load()
	if serving != g && g.isComplete() && !g.awaitsCodes() && (serving == nil || g.getLayers().hasExtensionsOf(metadata) || err != nil) {
		c.serving.Store(g)
		c.logger.Info("searches use a new codebook", "list_count", g.getLayers().codebook.ListCount())
		c.closeLists(func(other *codebookLists) bool { return other.id != g.id })
	}
	return cmp.Or(err, servingErr)
}

// evictListsIfNeeded frees memory for the key indexes, so that no write is refused for derived data.
func (c *Collection) evictListsIfNeeded() {
	var lockUserCount int32
	if !c.IsServing() && c.metadata.Load().GetCodebook() != nil {
		lockUserCount = 1
	}
	limit := c.getServingMemoryLimit()
	if byteCount := c.getRecentByteCount(limit); len(c.getListSets()) > 0 && byteCount > limit {
		victim := c.chooseEviction()
		mayEvict := victim.collection == c && byteCount > c.GetMemoryLimit()
		if victim == c.serving.Load() {
			lockUserCount, mayEvict = 1, mayEvict || c.evictionLock.isHeld()
		}
		if mayEvict {
			c.metrics.evictions.Inc()
			c.closeLists(func(g *codebookLists) bool { return g == victim })
		}
	}
	c.evictionLock.userCount.Store(lockUserCount)
}

// followExtensions asks the list set of a base for the extensions of metadata, unless it has them or is changing.
func (c *Collection) followExtensions(ctx context.Context, metadata *metapb.Index, baseID uint64) error {
	g := c.findLists(baseID)
	if g.extensionRequest.Load() != nil || g.getLayers().hasExtensionsOf(metadata) {
		return nil
	}
	layers := g.getLayers()
	loaded, err := c.loadExtensions(ctx, metadata, baseID, loadedCodebook{baseID, layers.extensionIDs, layers.codebook})
	if err != nil || slices.Equal(loaded.extensionIDs, layers.extensionIDs) {
		return err
	}
	request, shared := &extensionRequest{loadedCodebook: loaded}, layers.codebook.ListLayers()[countSharedIDs(loaded.extensionIDs, layers.extensionIDs)]
	for _, extension := range listExtensions(metadata, baseID)[:len(loaded.extensionIDs)] {
		request.rowCounts = append(request.rowCounts, extension.RowCount)
	}
	rowCount := int64(layers.lists.CountRowsFrom(shared.ListCount()))
	if err := c.checkMemory(rowCount, loaded.codebook.GetByteCount()-shared.GetByteCount()+postings.EstimateByteCount(loaded.codebook, rowCount)-postings.EstimateByteCount(shared, 0)); err != nil {
		return err
	}
	g.requestExtensions(request)
	return nil
}

// checkMemory takes the size of further lists for rowCount rows.
func (c *Collection) checkMemory(rowCount, byteCount int64) error {
	size, limit := int64(MemoryMargin*float64(byteCount)), c.GetMemoryLimit()
	if !c.IsServing() {
		limit = c.getServingMemoryLimit()
	}
	if available := limit - c.getByteCount(); size > available {
		return fmt.Errorf("the lists of %d rows need %d bytes, and %d are available; %w", rowCount, size, max(available, 0), errInsufficientMemory)
	}
	return nil
}

// openLists starts the lists of loaded's base with the extensions of metadata.
func (c *Collection) openLists(ctx context.Context, metadata *metapb.Index, loaded loadedCodebook) (err error) {
	if c.waiting, err = c.loadExtensions(ctx, metadata, loaded.id, loaded); err != nil {
		return err
	}
	rowCount, _ := countLiveRows(c.listShards())
	if err := c.checkMemory(rowCount, postings.EstimateByteCount(c.waiting.codebook, rowCount)+c.waiting.codebook.GetByteCount()); err != nil {
		return err
	}
	g := newCodebookLists(ctx, c, c.waiting)
	c.waiting = loadedCodebook{}
	c.Node.listSets.Store(g, nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.listSets = append(slices.Clip(c.listSets), g)
	g.start()
	return nil
}

func (c *Collection) readCodebook(ctx context.Context, description *metapb.Codebook) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, getReadTimeout(int64(description.Size)))
	defer cancel()
	return indexfile.LoadCodebook(ctx, c.Objects, c.schema.Id, description)
}

func (c *Collection) loadCodebook(ctx context.Context, description *metapb.Codebook) (*ivf.Codebook, error) {
	data, err := c.readCodebook(ctx, description)
	if err != nil {
		return nil, err
	}
	return ivf.DecodeCodebook(data)
}

func (c *Collection) closeLists(shouldClose func(*codebookLists) bool) {
	for _, g := range c.getListSets() {
		if !shouldClose(g) {
			continue
		}
		c.serving.CompareAndSwap(g, nil)
		c.mutex.Lock()
		c.listSets = slices.DeleteFunc(slices.Clone(c.listSets), func(other *codebookLists) bool { return other == g })
		c.mutex.Unlock()
		g.stop()
		for _, s := range c.listShards() {
			s.removePostings(func(m *shardPostings) bool { return m.codebookLists == g })
		}
		g.getLists().Close()
		c.Node.listSets.Delete(g)
	}
}
