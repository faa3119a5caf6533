package load

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// Config describes a background load. Zero fields take the defaults in parentheses.
type Config struct {
	Seed uint64
	// KeyCount is the size of the key set that is overwritten (1,000).
	KeyCount int
	// FirstKey is the lowest index of that key set (0).
	FirstKey uint64
	// WriterCount (4) and ReaderCount (4) are numbers of closed-loop workers. A negative value means none.
	WriterCount, ReaderCount int
	// MaxBatchSize is the largest number of rows of a write (20). A write may repeat a key.
	MaxBatchSize int
	// DeleteFraction is the fraction of writes that are deletes (0).
	DeleteFraction float64
	// TopK is the top_k of every search (10). Above KeyCount, each search checks every key.
	TopK int
	// Interval is the delay between two requests of one worker (10 ms).
	Interval time.Duration
	// CatalogueCollection, if set, names a second collection with CatalogueDimension, on which workers run conditional
	// writes, deletes by filter and batch searches. It also adds updates, scans, counts by filter and grouped searches to
	// the session's collection.
	CatalogueCollection string
	// DeclaredCollection, if set, names a collection from NewDeclaredCollection, which receives only invalid requests.
	DeclaredCollection string
	// VersionedCollection, if set, names the collection of a VersionStream.
	VersionedCollection string
	// WriteOptions apply to every write.
	WriteOptions []client.WriteOption
}

// Statistics counts the requests of a background load.
type Statistics struct {
	AcknowledgedRowCount, RefusedRowCount, UnknownRowCount int
	ReadCount, FailedReadCount, FailedWriteCount           int
	// ApproximateSearchCount counts the readers' searches that used an index.
	ApproximateSearchCount int
	// UpdateCount, ScanCount and CatalogueStepCount count what Config.CatalogueCollection adds.
	UpdateCount, ScanCount, CatalogueStepCount int
	// OrderedScanCount counts the scans that a facet and an ordered scan have followed. Those need rows with attributes.
	OrderedScanCount int
	// UndeclaredRequestCount counts the requests to Config.DeclaredCollection.
	UndeclaredRequestCount int
	// VersionStepCount counts the steps on Config.VersionedCollection.
	VersionStepCount int
	// LastError is the most recent request error.
	LastError error
}

var filterSelectivities = []float64{0.5, 0.1, 0.01, 0.0001}

// Background is a running closed-loop load for fault tests. It mixes inserts, deletes, searches, gets and counts at
// every consistency level. If the session's rows have attributes, half of the searches have filters. If it has
// created an index, some searches are by key, for a held-out query, or exact.
type Background struct {
	session *Session
	config  Config
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex      sync.Mutex
	statistics Statistics
}

// Start runs a background load until ctx ends or Stop is called.
func (s *Session) Start(ctx context.Context, config Config) *Background {
	config.KeyCount = cmp.Or(config.KeyCount, 1000)
	config.MaxBatchSize = cmp.Or(config.MaxBatchSize, 20)
	config.TopK = cmp.Or(config.TopK, 10)
	config.Interval = cmp.Or(config.Interval, 10*time.Millisecond)
	ctx, cancel := context.WithCancel(ctx)
	b := &Background{session: s, config: config, cancel: cancel}
	for index := range cmp.Or(config.WriterCount, 4) {
		b.workers.Go(func() { b.runWorker(ctx, uint64(2*index), b.sendWrite) })
	}
	for index := range cmp.Or(config.ReaderCount, 4) {
		b.workers.Go(func() { b.runWorker(ctx, uint64(2*index+1), b.sendRead) })
	}
	if config.CatalogueCollection != "" {
		b.startCatalogueWorkers(ctx)
	}
	if config.VersionedCollection != "" {
		b.startVersionStream(ctx)
	}
	if config.DeclaredCollection != "" {
		b.workers.Go(func() { b.runWorker(ctx, math.MaxUint64, b.sendUndeclaredRequest) })
	}
	return b
}

func (b *Background) startVersionStream(ctx context.Context) {
	const firstStream, workerCount = 2 << 32, 4
	stream := b.session.NewVersionStream(b.config.VersionedCollection)
	for index := range uint64(workerCount) {
		b.workers.Go(func() {
			b.runWorker(ctx, firstStream+index, func(ctx context.Context, _ *rand.Rand) {
				err := stream.RunStep(ctx, b.session.client)
				if err != nil && ctx.Err() == nil {
					b.session.ReportViolation(checker.WrongOutcome, "a valid request of the version stream failed permanently: %v", err)
				}
				b.updateStatistics(ctx, err, func(statistics *Statistics) { statistics.VersionStepCount++ })
			})
		})
	}
}

func (b *Background) startCatalogueWorkers(ctx context.Context) {
	const firstStream, workerCount = 1 << 32, 4
	b.workers.Go(func() { b.runWorker(ctx, firstStream-1, b.sendScan) })
	for index := range uint64(workerCount) {
		b.workers.Go(func() { b.runWorker(ctx, firstStream+2*index, b.sendUpdate) })
		worker := b.session.newCatalogueWorker(b.config.CatalogueCollection)
		b.workers.Go(func() {
			b.runWorker(ctx, firstStream+2*index+1, func(ctx context.Context, random *rand.Rand) {
				err := worker.runStep(ctx, random)
				if err != nil && ctx.Err() == nil {
					b.session.ReportViolation(checker.WrongOutcome, "a valid catalogue request failed permanently: %v", err)
					worker = b.session.newCatalogueWorker(b.config.CatalogueCollection)
				}
				b.updateStatistics(ctx, err, func(statistics *Statistics) { statistics.CatalogueStepCount++ })
			})
		})
	}
}

func (b *Background) chooseKeys(random *rand.Rand) []uint64 {
	keys := make([]uint64, 1+random.IntN(b.config.MaxBatchSize))
	for index := range keys {
		keys[index] = b.config.FirstKey + uint64(random.IntN(b.config.KeyCount))
	}
	return keys
}

func (b *Background) sendUpdate(ctx context.Context, random *rand.Rand) {
	_, err := b.session.Update(ctx, b.chooseKeys(random), random.IntN(1000), b.config.WriteOptions...)
	b.updateStatistics(ctx, err, func(statistics *Statistics) {
		if err != nil {
			statistics.FailedWriteCount++
		} else {
			statistics.UpdateCount++
		}
	})
}

// sendScan runs one scan of several pages, one count by filter, a facet and an ordered scan, and then pauses for as long as they took.
func (b *Background) sendScan(ctx context.Context, random *rand.Rand) {
	startTime, consistency := time.Now(), chooseConsistency(random)
	var filter checker.Filter
	if b.session.HasAttributes() && random.IntN(4) > 0 {
		filter = checker.NewFilter(random, filterSelectivities[random.IntN(len(filterSelectivities))], false)
	}
	limit := 1 + int(filter.GetSelectivity()*float64(b.session.GetKeyCount()))/(2+random.IntN(20))
	err := cmp.Or(b.session.Scan(ctx, filter, min(limit, client.MaxRowCount), consistency), b.session.CountByFilter(ctx, filter, consistency))
	if err == nil && b.session.HasAttributes() {
		const pageCount = 3
		err = cmp.Or(b.session.CountFacet(ctx, filter, consistency), b.session.ScanInOrder(ctx, filter, random.IntN(2) == 0, 1+random.IntN(100), pageCount, consistency))
		if err == nil {
			b.updateStatistics(ctx, nil, func(statistics *Statistics) { statistics.OrderedScanCount++ })
		} else if isUnsupported(err) {
			err = nil
		}
	}
	if b.recordRead(ctx, err); err == nil {
		b.updateStatistics(ctx, nil, func(statistics *Statistics) { statistics.ScanCount++ })
		_ = wait.Sleep(ctx, min(time.Since(startTime), time.Second)) // runWorker notices the end of ctx.
	}
}

func chooseConsistency(random *rand.Rand) Consistency {
	return []Consistency{Bounded, SessionPositions, Strong}[random.IntN(3)]
}

// Stop cancels the pending requests, which are not counted, and waits for the workers.
func (b *Background) Stop() Statistics {
	b.cancel()
	b.workers.Wait()
	return b.GetStatistics()
}

// GetStatistics returns the counts so far.
func (b *Background) GetStatistics() Statistics {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.statistics
}

func (b *Background) runWorker(ctx context.Context, stream uint64, sendRequest func(context.Context, *rand.Rand)) {
	random := rand.New(rand.NewPCG(b.config.Seed, stream))
	for {
		sendRequest(ctx, random)
		select {
		case <-ctx.Done():
			return
		case <-time.After(b.config.Interval):
		}
	}
}

// sendWrite sends one write and, one time in four, reads it back with its token.
func (b *Background) sendWrite(ctx context.Context, random *rand.Rand) {
	keys := b.chooseKeys(random)
	send := b.session.Insert
	if random.Float64() < b.config.DeleteFraction {
		send = b.session.Delete
	}
	result, err := send(ctx, keys, b.config.WriteOptions...)
	b.updateStatistics(ctx, err, func(statistics *Statistics) {
		statistics.AcknowledgedRowCount += result.AcknowledgedRowCount
		statistics.RefusedRowCount += result.RefusedRowCount
		statistics.UnknownRowCount += result.UnknownRowCount
		if err != nil {
			statistics.FailedWriteCount++
		}
	})
	if err != nil || b.config.ReaderCount < 0 {
		return
	}
	switch random.IntN(8) {
	case 0:
		b.recordRead(ctx, b.session.Get(ctx, keys[:1], After(result)))
	case 1:
		query := checker.Query{Vector: make([]float32, b.session.dimension), TargetKey: keys[0], TopK: b.config.TopK}
		result.Write.FillVector(query.Vector, 0)
		b.recordRead(ctx, b.session.Search(ctx, query, After(result), nil))
	}
}

func (b *Background) sendRead(ctx context.Context, random *rand.Rand) {
	const keysPerGet = 100
	consistency := chooseConsistency(random)
	switch random.IntN(4) {
	case 0:
		b.recordRead(ctx, b.session.Count(ctx, consistency))
	case 1:
		first := b.config.FirstKey + uint64(random.IntN(b.config.KeyCount))
		b.recordRead(ctx, b.session.Get(ctx, ListKeys(first, first+keysPerGet), consistency))
	default:
		b.recordRead(ctx, b.session.Search(ctx, b.newQuery(random), consistency, func(result checker.Result) {
			if b.session.MayHaveIndex() && !result.IsExact {
				b.updateStatistics(ctx, nil, func(statistics *Statistics) { statistics.ApproximateSearchCount++ })
			}
		}))
	}
}

func (b *Background) newQuery(random *rand.Rand) checker.Query {
	query := b.session.NewQuery(random, b.config.TopK)
	if b.session.MayHaveIndex() {
		switch random.IntN(8) {
		case 0:
			query.Exact = true
		case 1, 2:
			query.Vector = nil
		case 3, 4:
			query = b.session.NewHeldOutQuery(random, b.config.TopK)
		}
	}
	if b.session.HasAttributes() && random.IntN(2) == 0 {
		query.Filter = checker.NewFilter(random, filterSelectivities[random.IntN(len(filterSelectivities))], random.IntN(2) == 0)
	}
	if b.config.CatalogueCollection != "" && b.session.HasAttributes() && random.IntN(4) == 0 {
		query.GroupSize = 1 + random.IntN(3)
	}
	query.ChecksAllKeys = true
	return query
}

func (b *Background) recordRead(ctx context.Context, err error) {
	b.updateStatistics(ctx, err, func(statistics *Statistics) {
		if err != nil {
			statistics.FailedReadCount++
		} else {
			statistics.ReadCount++
		}
	})
}

func (b *Background) updateStatistics(ctx context.Context, err error, update func(*Statistics)) {
	if ctx.Err() != nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update(&b.statistics)
	if err != nil {
		b.statistics.LastError = err
	}
}
