package querynode

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unsafe"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

const (
	// changeOverheadSize exceeds the encoded size of a querypb.Change without its key, vector and attributes.
	changeOverheadSize = 48
	// The changes of a response are copied into blocks of up to maxChangeBlockSize.
	maxChangeBlockSize = 256 << 10
	// maxTombstoneLookupCount bounds the time for which a read holds a shard's mutex.
	maxTombstoneLookupCount = 256
	// clockCheckInterval is the number of writes that share one reading of the clock.
	clockCheckInterval = 256
)

// changeRead is the state of one ReadChanges call.
type changeRead struct {
	node    *queryNode
	core    *scheduler.Core
	request *querypb.ReadChangesRequest
	// The call ends at deadline or once remainingSize is used, but not before it has visited a write.
	deadline                  time.Duration
	remainingSize, spareCount int
	visitedCount              int
	isLate                    bool
	// block holds the latest copied bytes, and has capacity for further ones.
	block []byte
}

// ReadChanges implements querypb.QueryServer.
func (n *queryNode) ReadChanges(ctx context.Context, request *querypb.ReadChangesRequest) (*querypb.ReadChangesResponse, error) {
	selected := request.Selection.GetShards()
	if len(request.Limits) != len(request.StartPositions) || len(request.Limits) > 0 && len(request.Limits) != len(selected) {
		return nil, status.Errorf(codes.InvalidArgument, "request has %d limits and %d start_positions, expected none or one for each of %d shards",
			len(request.Limits), len(request.StartPositions), len(selected))
	}
	if err := n.admitRead(); err != nil {
		return nil, err
	}
	defer n.finishRead()
	_, shards, err := n.selectShards(ctx, request.Selection)
	if err != nil {
		return nil, err
	}
	response := &querypb.ReadChangesResponse{Coverage: n.startCoverage(request.Selection, shards)}
	if len(request.Limits) == 0 || len(shards) == 0 {
		for _, served := range shards {
			addCoverage(response.Coverage, served, served.applied.Load())
		}
		return response, nil
	}
	class := getReadClass(shards, kindRowRead, nil)
	class.IsBackground = request.IsBackground
	job := n.cores.StartJob(ctx, class)
	defer job.Finish()
	core, err := job.AcquireCore(ctx)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer core.Release()
	read := changeRead{
		node: n, core: core, request: request, deadline: n.readClock() + maxScanDuration, spareCount: int(request.SpareCount),
		remainingSize: min(getResponseLimit(request.Selection), limits.MaxMessageSize/2, n.memory.getMaxCopiedSize()),
	}
	indexes := make(map[uint32]int, len(selected))
	for index, shardIndex := range selected {
		indexes[shardIndex] = index
	}
	// The subtraction wraps around, so the shards below first_shard come last.
	slices.SortFunc(shards, func(left, right *servedShard) int {
		return cmp.Compare(left.id.Index-request.FirstShard, right.id.Index-request.FirstShard)
	})
	for _, served := range shards {
		index := indexes[served.id.Index]
		changes, applied, err := read.readShard(served, request.StartPositions[index], int(request.Limits[index]))
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		addCoverage(response.Coverage, served, applied)
		response.Shards = append(response.Shards, changes)
	}
	return response, nil
}

// readShard returns the changes after start, and a position through which the shard's writes have decided which are superseded.
func (r *changeRead) readShard(served *servedShard, start uint64, limit int) (result *querypb.ShardChanges, applied uint64, err error) {
	view, _, isReadable := served.acquireView(nil)
	if !isReadable {
		return nil, 0, errShardUnreadable
	}
	defer view.Release()
	result = &querypb.ShardChanges{DroppedTombstonePosition: view.Manifest().GetDroppedTombstonePosition()}
	maxCount := int(min(uint64(limit+r.spareCount), view.Applied()-min(start, view.Applied())))
	changes := make([]querypb.Change, 0, min(maxCount, limit, max(r.remainingSize, 0)/changeOverheadSize))
	read := replica.ChangeRead{Start: start, Visit: func(position uint64, write *record.Row) bool {
		if len(changes) == maxCount && write != nil || !r.canContinue() {
			return false
		}
		if write != nil {
			changes = append(changes, querypb.Change{})
			r.copyChange(&changes[len(changes)-1], position, write)
		}
		return true
	}}
	if !r.request.OmitVectors {
		read.VectorCount = max(maxCount, 1)
	}
	if result.EndPosition, err = view.ReadChanges(read); err != nil {
		return nil, 0, err
	}
	r.spareCount -= max(len(changes)-limit, 0)
	result.Changes = make([]*querypb.Change, len(changes))
	for index := range changes {
		result.Changes[index] = &changes[index]
	}
	applied, err = removeSupersededTombstones(served, result)
	return result, max(applied, view.Applied()), err
}

func (r *changeRead) canContinue() bool {
	if r.visitedCount++; r.visitedCount%clockCheckInterval == 0 {
		r.isLate = r.node.readClock() >= r.deadline
	}
	r.core.Yield()
	return r.remainingSize > 0 && !r.isLate
}

func (r *changeRead) copyChange(change *querypb.Change, position uint64, write *record.Row) {
	key := r.copyBytes(write.Key)
	// Nothing modifies the copy.
	change.Key, change.Deleted, change.Version, change.Position = unsafe.String(unsafe.SliceData(key), len(key)), write.Deleted, write.Version, position
	if r.remainingSize -= changeOverheadSize; write.Deleted {
		return
	}
	if change.Attributes = r.copyBytes(write.Attributes); !r.request.OmitVectors {
		change.Vector = r.copyBytes(write.Vector)
	}
}

func (r *changeRead) copyBytes(data []byte) []byte {
	if cap(r.block)-len(r.block) < len(data) {
		r.block = make([]byte, 0, max(len(data), min(2*(cap(r.block)+len(data)), maxChangeBlockSize)))
	}
	r.block, r.remainingSize = append(r.block, data...), r.remainingSize-len(data)
	return slices.Clip(r.block[len(r.block)-len(data):])
}

// removeSupersededTombstones leaves each key at most once. A view cannot tell whether a tombstone is the last write of its key,
// so this asks the replica, which may be ahead of the view. applied is the replica's position, or 0 if its answers removed nothing.
func removeSupersededTombstones(served *servedShard, result *querypb.ShardChanges) (applied uint64, _ error) {
	if !slices.ContainsFunc(result.Changes, (*querypb.Change).GetDeleted) {
		return 0, nil
	}
	var tombstoneIndexes []int
	laterKeys := make(map[string]bool, len(result.Changes))
	for index, change := range slices.Backward(result.Changes) {
		if laterKeys[change.Key] {
			result.Changes[index] = nil
		} else if laterKeys[change.Key] = true; change.Deleted {
			tombstoneIndexes = append(tombstoneIndexes, index)
		}
	}
	for indexes := range slices.Chunk(tombstoneIndexes, maxTombstoneLookupCount) {
		view, isReadable := served.acquireViewWith(func(current *replica.Replica) {
			for _, index := range indexes {
				if change := result.Changes[index]; current.IsTombstoneSuperseded([]byte(change.Key), change.Position) {
					result.Changes[index], applied = nil, current.Applied()
				}
			}
		})
		if !isReadable {
			return 0, errShardUnreadable
		}
		view.Release()
	}
	result.Changes = slices.DeleteFunc(result.Changes, func(change *querypb.Change) bool { return change == nil })
	return applied, nil
}
