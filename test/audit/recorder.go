package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	workersPerTransport = 3
	sealInterval        = 500 * time.Millisecond
	// indexLifetime is the time after which the index is dropped and created again.
	indexLifetime = 25 * time.Second
	// recoveryTimeout is the time that a cluster without faults has to answer.
	recoveryTimeout = 2 * time.Minute
)

// Config describes the cluster to record.
type Config struct {
	GRPCAddresses []string
	HTTPAddresses []string // optional
	// Python is an interpreter that can import the veclog package. It is optional.
	Python string
	// ObjectStore is the URL of the cluster's object store. It is optional.
	ObjectStore string
	// HasIndex gives the collection an index, which is used only if --index-training-rows is below 500.
	HasIndex bool
	// HasText gives the rows titles, and adds searches and counts by keywords through the Go client and gRPC.
	HasText bool
	// HasCatalogue adds updates, conditions, deletes by filter, scans, result pages, alias switches and snapshots.
	// The run then ends with a drop under load and an undrop, and erases its collections.
	HasCatalogue bool
	// IsUpgrade sends only what the previous release accepts, and gives library calls the time to retry.
	IsUpgrade bool
	// Binary is the path of the veclog command, with which a catalogue run also restores backups. It is optional.
	Binary string
	// UpgradedBinary is optional, and repeats a restore for which an upgraded cluster has refused Binary.
	UpgradedBinary string
	// VectorType is float32, float16 or int8. float16 excludes ObjectStore.
	VectorType client.VectorType
	Seed       uint64
}

// endpoint is a transport with the Event fields that identify it.
type endpoint struct {
	transport
	name, session, gateway string
}

// Recorder sends calls to a collection of its own and records them.
type Recorder struct {
	config    Config
	library   *client.Client // for administrative calls
	lifecycle *lifecycle     // nil without Config.HasCatalogue
	start     time.Time
	workers   []*worker // the first uses raw gRPC
	bucket    *endpoint // nil without Config.ObjectStore
	// indexClient is nil without Config.HasIndex.
	indexClient *endpoint

	lastVersion atomic.Int64
	lastScanID  atomic.Int64
	lastToken   atomic.Pointer[string] // of any worker's latest successful call

	mutex  sync.Mutex
	events []Event
}

// NewRecorder creates a collection and connects the clients.
func NewRecorder(ctx context.Context, config Config) (*Recorder, error) {
	name := fmt.Sprintf("audit-%d-%08x", config.Seed, rand.Uint32())
	library, err := client.New(client.Config{Addresses: config.GRPCAddresses, Timeout: recoveryTimeout})
	if err != nil {
		return nil, err
	}
	r := &Recorder{config: config, library: library, start: time.Now()}
	if err := r.createCollection(ctx, name); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Recorder) createCollection(ctx context.Context, name string) error {
	config := r.config
	collection, err := r.library.CreateCollection(ctx, client.Collection{
		Name: name, Dimension: dimension, Metric: client.L2, ShardCount: shardCount, SealInterval: sealInterval, VectorType: config.VectorType,
	})
	if err != nil {
		return fmt.Errorf("create collection %s: %w", name, err)
	}
	if config.HasText {
		if err := r.createTextIndex(ctx, name); err != nil {
			return err
		}
	}
	if config.ObjectStore != "" {
		store, err := objectstore.Open(config.ObjectStore, nil)
		if err != nil {
			return err
		}
		r.bucket = &endpoint{transport: bucketTransport{store, collection.ID}, name: "file"}
	}
	if err = r.addWorkers(config, name); err == nil && config.HasCatalogue {
		r.lifecycle, err = r.startLifecycle(ctx, collection)
	}
	return err
}

func (r *Recorder) addWorkers(config Config, collection string) error {
	addWorker := func(endpoints ...*endpoint) {
		if len(endpoints) > 0 {
			random := rand.New(rand.NewPCG(config.Seed, uint64(len(r.workers))))
			r.workers = append(r.workers, &worker{recorder: r, endpoints: endpoints, random: random})
		}
	}
	// The Go workers share one client, so that its producer has concurrent writes.
	sharedClient, err := openGoTransport(config.GRPCAddresses, collection)
	if err != nil {
		return err
	}
	if config.HasIndex {
		r.indexClient = &endpoint{transport: sharedClient, name: "go"}
	}
	for index := range workersPerTransport {
		grpcEndpoints, grpcErr := openRawEndpoints("grpc", config.GRPCAddresses, collection, openGRPCTransport)
		httpEndpoints, httpErr := openRawEndpoints("http", config.HTTPAddresses, collection, openHTTPTransport)
		addWorker(grpcEndpoints...)
		addWorker(httpEndpoints...)
		addWorker(&endpoint{transport: sharedClient, name: "go", session: "go"})
		if err := errors.Join(grpcErr, httpErr); err != nil {
			return err
		}
		if config.Python != "" {
			process, err := openPythonTransport(config.Python, config.GRPCAddresses, collection)
			if err != nil {
				return err
			}
			addWorker(&endpoint{transport: process, name: "python", session: fmt.Sprint("python-", index)})
		}
	}
	return nil
}

func openRawEndpoints(name string, addresses []string, collection string, open func(address, collection string) (transport, error)) ([]*endpoint, error) {
	var endpoints []*endpoint
	for _, address := range addresses {
		opened, err := open(address, collection)
		if err != nil {
			return endpoints, err
		}
		endpoints = append(endpoints, &endpoint{transport: opened, name: name, gateway: address})
	}
	return endpoints, nil
}

// Close disconnects the clients.
func (r *Recorder) Close() (err error) {
	isClosed := map[transport]bool{}
	for _, worker := range r.workers {
		for _, target := range worker.endpoints {
			if isClosed[target.transport] {
				continue
			}
			isClosed[target.transport] = true
			// A catalogue run can end during a fault. The checker never relies on a close.
			if closeErr := target.Close(); !r.config.HasCatalogue || !errors.Is(closeErr, errUnconfirmedClose) {
				err = errors.Join(err, closeErr)
			}
		}
	}
	return errors.Join(err, r.library.Close())
}

// RunLoad sends calls until ctx ends, then waits for those in progress. A catalogue run continues until its drop has returned.
func (r *Recorder) RunLoad(ctx context.Context) error {
	if r.lifecycle == nil {
		r.runWorkers(ctx)
		return nil
	}
	loadContext, stopLoad := context.WithCancel(context.WithoutCancel(ctx))
	var load sync.WaitGroup
	load.Go(func() { r.runWorkers(loadContext) })
	err := r.lifecycle.run(ctx)
	stopLoad()
	load.Wait()
	return err
}

func (r *Recorder) runWorkers(ctx context.Context) {
	var group sync.WaitGroup
	for _, worker := range r.workers {
		group.Go(func() { worker.sendCalls(ctx) })
	}
	if r.indexClient != nil {
		r.recreateIndexPeriodically(ctx)
	}
	group.Wait()
}

func (r *Recorder) recreateIndexPeriodically(ctx context.Context) {
	for {
		r.recordCall(r.indexClient, Request{Operation: CreateIndex, Timeout: recoveryTimeout})
		select {
		case <-time.After(indexLifetime):
			r.recordCall(r.indexClient, Request{Operation: DropIndex, Timeout: recoveryTimeout})
		case <-ctx.Done():
			return
		}
	}
}

func countApproximateSearches(events []Event) (count int) {
	for _, event := range events {
		if event.Response.IsApproximate && event.Response.Failure == nil {
			count++
		}
	}
	return count
}

// RecordFinalState requires a successful call of each kind from every client, then reads every shard from the
// cluster and from the object store. A catalogue run reads its undropped collection instead. It must follow RunLoad.
func (r *Recorder) RecordFinalState() error {
	if r.lifecycle != nil {
		return r.lifecycle.undropCollection()
	}
	for _, worker := range r.workers {
		for _, operation := range []Operation{Insert, Delete, Search, Get, Count, Flush} {
			if err := worker.sendUntilSuccess(worker.generateRequest(operation)); err != nil {
				return err
			}
		}
	}
	requests := []Request{{Operation: ListShards}}
	for shard := range shardCount {
		requests = append(requests, Request{Operation: Export, Shard: shard, IsStrong: true})
		if r.bucket != nil {
			requests = append(requests, Request{Operation: ReadBucket, Shard: shard})
		}
	}
	for _, request := range requests {
		if err := r.workers[0].sendUntilSuccess(request); err != nil {
			return err
		}
	}
	return nil
}

// GetHistory returns the calls recorded so far.
func (r *Recorder) GetHistory() []Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.events
}

func (r *Recorder) recordCall(target *endpoint, request Request) Response {
	if r.config.IsUpgrade && target.session != "" {
		request.Timeout = max(request.Timeout, attemptTimeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), request.Timeout)
	defer cancel()
	event := Event{Transport: target.name, Session: target.session, Gateway: target.gateway, Request: request, Start: time.Since(r.start)}
	event.Response = target.sendRequest(ctx, &request)
	event.End = time.Since(r.start)
	if token := event.Response.Token; token != "" {
		r.lastToken.Store(&token)
	}
	for _, part := range splitBatch(event) {
		r.recordEvent(part)
	}
	return event.Response
}

// splitBatch returns one event for each search of a successful BatchSearch, and any other event as it is.
func splitBatch(event Event) []Event {
	batch, results := event.Request, event.Response.Results
	if len(results) != len(batch.Searches) && event.Response.Failure == nil {
		event.Response = newProtocolFailure("there are %d results, expected %d", len(results), len(batch.Searches))
	}
	if batch.Operation != BatchSearch || event.Response.Failure != nil {
		return []Event{event}
	}
	events := make([]Event, len(results))
	for index, search := range batch.Searches {
		search.Collection, search.ExpectedID, search.Tokens, search.IsStrong = batch.Collection, batch.ExpectedID, batch.Tokens, batch.IsStrong
		events[index] = event
		events[index].Request, events[index].Response = search, results[index]
	}
	return events
}

func (r *Recorder) recordEvent(event Event) {
	event.Request.VectorType = string(r.config.VectorType)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, event)
}

func countSuccesses(events []Event) map[Operation]int {
	counts := map[Operation]int{}
	for _, event := range events {
		if event.Response.Failure == nil {
			counts[event.Request.Operation]++
		}
	}
	return counts
}

// SummarizeHistory returns the numbers of successful and failed calls of each transport and operation, as one line.
func SummarizeHistory(events []Event) string {
	successCounts, failureCounts := map[string]int{}, map[string]int{}
	var slowest Event
	for _, event := range events {
		if event.End-event.Start > slowest.End-slowest.Start {
			slowest = event
		}
		if event.Response.Failure == nil {
			successCounts[event.Transport]++
		} else {
			failureCounts[event.Transport]++
		}
	}
	return fmt.Sprintf("%d calls; succeeded: %v, %v; failed: %v; approximate searches: %d; slowest: %s %s, %v",
		len(events), successCounts, countSuccesses(events), failureCounts, countApproximateSearches(events),
		slowest.Transport, slowest.Request.Operation, (slowest.End - slowest.Start).Round(time.Millisecond))
}
