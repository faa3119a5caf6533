package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/openloop"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/searchstream"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// sliceCall is one search, of which the measured node receives one call.
type sliceCall struct {
	vector []float32
	filter checker.Filter
	// probeSet is nil in a call that plans the search for the other nodes.
	probeSet *querypb.ProbeSet
	hits     []*querypb.Hit
}

// sliceCaller sends the calls that a gateway would.
type sliceCaller struct {
	*sliceRun
	client querypb.QueryClient
	stream searchstream.Starter
}

func (r *sliceRun) measureCalls(ctx context.Context) error {
	connection, err := grpc.NewClient(r.node.Address, rpc.DialOptions()...)
	if err != nil {
		return err
	}
	defer connection.Close()
	c := sliceCaller{r, querypb.NewQueryClient(connection), new(searchstream.Pool).WrapConnection(r.node.Name, connection).(searchstream.Starter)}
	random := rand.New(rand.NewPCG(r.config.Seed, 0))
	calls, err := c.measureLoad(ctx, "cached", random)
	if err != nil {
		return err
	}
	slice := r.report.Slice
	slice.FileBytes = measureDiskUse(r.node.DataDirectory) + measureDiskUse(strings.TrimPrefix(r.cluster.local.GetObjectStoreURL(), "file://"))
	slice.AnonymousBytes = readProcessStatus(r.node.PID).RssAnon
	if err := c.measureRecall(ctx, calls[:min(len(calls), r.config.CollectionRecallSearchCount)]); err != nil || r.config.PageCacheShare == 1 {
		return err
	}
	release, err := limitPageCache(uint64(r.config.PageCacheShare * float64(slice.FileBytes)))
	if err != nil {
		return fmt.Errorf("--page-cache-share: %w", err)
	}
	_, err = c.measureLoad(ctx, "uncached", random)
	return errors.Join(err, release())
}

// limitPageCache occupies the machine's available memory except for byteCount.
func limitPageCache(byteCount uint64) (release func() error, _ error) {
	debug.FreeOSMemory()
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	memory, err := system.Meminfo()
	if err != nil {
		return nil, err
	}
	region, err := unix.Mmap(-1, 0, max(1, int(*memory.MemAvailableBytes)-int(byteCount)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, err
	}
	adviseHugePages(region)
	for page := range slices.Chunk(region, unix.Getpagesize()) {
		page[0] = 1
	}
	return func() error { return unix.Munmap(region) }, nil
}

func (c sliceCaller) buildRequest(call *sliceCall) *querypb.SearchRequest {
	share := float64(len(c.shards)) / float64(c.config.ShardCount)
	request := &querypb.SearchRequest{
		Selection: &querypb.Selection{
			CollectionId: c.id, Shards: c.shards, MinimumPositions: make([]uint64, len(c.shards)), WaitTimeoutMs: 1000,
			ReservedResponseSize: 128 << 10, ReturnsProbeSet: call.probeSet == nil, ProbeSet: call.probeSet,
		},
		PackedVector: c.config.VectorType.AppendEncoded(nil, call.vector), TopK: uint32(vector.ComputeSampleCapacity(c.config.TopK, share)),
	}
	if call.probeSet != nil {
		request.TopK = uint32(vector.ComputeTightSampleCapacity(c.config.TopK, share))
	}
	if call.filter != (checker.Filter{}) {
		request.Filter = call.filter.FormatExpression()
	}
	return request
}

func (c sliceCaller) sendCall(ctx context.Context, call *sliceCall) (response *querypb.SearchResponse, err error) {
	ended := make(chan struct{})
	cancel := c.stream.StartSearch(c.buildRequest(call), time.Now().Add(10*time.Second), func(result *querypb.SearchResponse, resultErr error) {
		response, err = result, resultErr
		close(ended)
	})
	if cancel == nil {
		return nil, errors.New("the search stream is full")
	}
	defer context.AfterFunc(ctx, cancel)()
	if <-ended; err == nil && len(response.Coverage.Shards) < len(c.shards) {
		err = fmt.Errorf("the node covered %d of %d shards: %s", len(response.Coverage.Shards), len(c.shards), response.Coverage.OmissionCause)
	}
	return response, err
}

// planCalls has the node plan the searches that other nodes would. The page cache then holds the rows of the last ones, which are repeated last.
func (c sliceCaller) planCalls(ctx context.Context, random *rand.Rand) ([]sliceCall, error) {
	calls := make([]sliceCall, int(c.config.SearchRate*c.config.Duration.Seconds()))
	var group errgroup.Group
	group.SetLimit(2 * costConcurrency)
	for index := range calls {
		call := &calls[index]
		call.vector = c.model.NewHeldOutQuery(random, 1).Vector
		if random.Float64() < c.config.FilteredSearchFraction {
			call.filter, _ = c.config.drawFilter(random)
		}
		if random.IntN(c.config.ShardCount) >= len(c.shards) {
			group.Go(func() error {
				response, err := c.sendCall(ctx, call)
				call.probeSet = response.GetCoverage().GetProbeSet()
				return err
			})
		}
	}
	return calls, group.Wait()
}

// measureLoad adds a cell with the CPU time of the node's process, and one for each kind of call with the time that the responses report.
func (c sliceCaller) measureLoad(ctx context.Context, name string, random *rand.Rand) ([]sliceCall, error) {
	fmt.Fprintf(c.progress, "planning the %s calls\n", name)
	calls, err := c.planCalls(ctx, random)
	if err != nil {
		return nil, err
	}
	var recorder searchKindRecorder
	var mutex sync.Mutex
	var callCount atomic.Int64
	var profiles errgroup.Group
	sums, usage, start := map[string]FilterCost{}, newMonitor(ctx, c.cluster), time.Now()
	if c.config.ProfileDirectory != "" {
		profiles.Go(func() error {
			return c.cluster.saveProfiles(ctx, filepath.Join(c.config.ProfileDirectory, name), c.config.Duration)
		})
	}
	openloop.Stream{
		Seed: c.config.Seed, Rate: c.config.SearchRate, MaxPending: 1000,
		Skip: func(time.Time) { recorder.recordSearch([]string{name}, 0, context.DeadlineExceeded) },
		Send: func(ctx context.Context, scheduledAt time.Time, _ *rand.Rand) {
			call := &calls[callCount.Add(1)-1]
			response, err := c.sendCall(ctx, call)
			labels := []string{name, name + "/" + describeFilter(call.filter)}
			if call.probeSet == nil {
				labels[1] = name + "/planning"
			}
			recorder.recordSearch(labels, time.Since(scheduledAt), err)
			call.hits = response.GetHits()
			c.checkHits(call, call.hits)
			mutex.Lock()
			defer mutex.Unlock()
			for _, label := range labels {
				sum, cost := sums[label], response.GetCost()
				sum.QueryCPUMs, sum.ScannedLists = sum.QueryCPUMs+float64(cost.GetCpuNs())/1e6, sum.ScannedLists+float64(cost.GetListCount())
				sum.ScannedEntries, sum.RescoredRows = sum.ScannedEntries+float64(cost.GetEntryCount()), sum.RescoredRows+float64(cost.GetVectorCount())
				sums[label] = sum
			}
			if err != nil && c.report.FirstRequestError == "" {
				c.report.FirstRequestError = err.Error()
				fmt.Fprintf(c.progress, "first error: %v\n", err)
			}
		},
	}.Run(ctx, start, c.config.Duration, start.Add(c.config.Duration+10*time.Second))
	usage.sampleNodes(ctx)
	kinds, nodeUsage := recorder.summarizeKinds(), usage.usages[c.node.Name]
	for _, label := range slices.Sorted(maps.Keys(kinds)) {
		sum, count := sums[label], float64(max(1, kinds[label].Completed.Count))
		if label == name {
			sum.QueryCPUMs, sum.ServerCPUMs = 1000*nodeUsage.increases[cpuMetric], 1000*usage.getIncrease(cpuMetric)
			c.report.Slice.UncachedReadBytes = nodeUsage.diskIncreases["read"] / count
		}
		c.report.FilterCosts = append(c.report.FilterCosts, FilterCost{
			Name: label, SearchKind: kinds[label], QueryCPUMs: sum.QueryCPUMs / count, ServerCPUMs: sum.ServerCPUMs / count,
			ScannedLists: sum.ScannedLists / count, ScannedEntries: sum.ScannedEntries / count, RescoredRows: sum.RescoredRows / count,
		})
	}
	return calls, errors.Join(profiles.Wait(), ctx.Err())
}

func (c sliceCaller) checkHits(call *sliceCall, hits []*querypb.Hit) {
	converted := make([]checker.Hit, len(hits))
	for index, hit := range hits {
		converted[index] = checker.Hit{Key: hit.Key, Distance: hit.Distance}
	}
	c.set.CheckHits(call.vector, call.filter, converted)
}

// measureRecall counts the calls that returned the node's nearest row. That understates the recall of the merged result, to
// which the row belongs only if it is unusually near.
func (c sliceCaller) measureRecall(ctx context.Context, calls []sliceCall) error {
	nearestHits := make([][]*querypb.Hit, len(calls))
	var group errgroup.Group
	for index := range calls {
		group.Go(func() error {
			request := c.buildRequest(&sliceCall{vector: calls[index].vector, filter: calls[index].filter})
			request.Exact, request.TopK, request.Selection.ReturnsProbeSet = true, 1, false
			response, err := c.client.Search(ctx, request)
			nearestHits[index] = response.GetHits()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("exact search: %w", err)
	}
	for index, nearest := range nearestHits {
		c.checkHits(&calls[index], nearest)
		if len(nearest) == 0 {
			continue
		}
		kind, hits := c.report.FilterCosts[0].SearchKind, calls[index].hits
		kind.SampleCount++
		if kind.Neighbors.Expected++; len(hits) > 0 && hits[0].Key == nearest[0].Key {
			kind.Neighbors.Returned++
		} else {
			kind.PoorCount++
		}
	}
	c.report.ExactCheckCount = len(calls)
	return nil
}
