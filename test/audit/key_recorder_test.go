package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	// The keys in use advance by one for every callsPerNewKey calls, so no later write can hide the loss of a key's last one.
	activeKeyCount, callsPerNewKey = 40, 4
	keyCallInterval                = 10 * time.Millisecond
)

// keyRecorder makes random calls through an alias, and records them for each key.
type keyRecorder struct {
	alias     string
	startTime time.Time
	// callCount is also the source of write IDs.
	callCount, successCount, failureCount atomic.Int64

	mutex     sync.Mutex
	histories map[string][]porcupine.Operation
}

func (r *keyRecorder) readClock() int64 { return int64(time.Since(r.startTime)) }

func (r *keyRecorder) recordCall(key string, call keyCall, startTime, endTime int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.histories[key] = append(r.histories[key], porcupine.Operation{Input: call, Call: startTime, Return: endTime})
}

// runCalls returns when isStopping is set, or at an error that the manual does not allow.
func (r *keyRecorder) runCalls(ctx context.Context, api *client.Client, random *rand.Rand, isStopping *atomic.Bool) error {
	for ; !isStopping.Load(); time.Sleep(keyCallInterval) {
		callID, keys := int(r.callCount.Add(1)), []string{}
		for _, offset := range random.Perm(activeKeyCount)[:1+random.IntN(4)] {
			keys = append(keys, fmt.Sprint("key-", callID/callsPerNewKey+offset))
		}
		var err error
		if operation := []keyOperation{insertKey, insertKey, insertKey, updateKey, deleteKey, getKey}[random.IntN(6)]; operation == getKey {
			err = r.readKeys(ctx, api, keys, random.IntN(4) == 0)
		} else {
			err = r.writeKeys(ctx, api, random, operation, callID, keys)
		}
		failure, _ := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			r.successCount.Add(1)
		case failure != nil && failure.Retryable, errors.Is(err, client.ErrNotFound):
			r.failureCount.Add(1)
		default:
			return err
		}
	}
	return nil
}

// readKeys reads strongly. With deletesRow, it then deletes one of the rows by a filter.
func (r *keyRecorder) readKeys(ctx context.Context, api *client.Client, keys []string, deletesRow bool) error {
	startTime := r.readClock()
	result, err := api.Get(ctx, r.alias, keys, client.WithStrongConsistency())
	if err != nil {
		return err
	}
	endTime, states := r.readClock(), map[string]keyState{}
	for _, row := range result.Rows {
		states[row.Key] = parseKeyState(row)
	}
	for _, key := range keys {
		r.recordCall(key, keyCall{operation: getKey, observed: states[key]}, startTime, endTime)
	}
	if insertID := states[keys[0]].insertID; deletesRow && insertID != 0 {
		_, err = api.DeleteByFilter(ctx, r.alias, fmt.Sprint("attributes.insert_id == ", insertID))
		if startTime, endTime = endTime, r.readClock(); err != nil {
			endTime = unknownEndTime
		}
		r.recordCall(keys[0], keyCall{operation: deleteInsertedRow, id: insertID}, startTime, endTime)
	}
	return err
}

// writeKeys draws versions from a narrow range that rises slowly, so many repeat or arrive out of order.
func (r *keyRecorder) writeKeys(ctx context.Context, api *client.Client, random *rand.Rand, operation keyOperation, callID int, keys []string) (err error) {
	hasVersions, hasCondition := random.IntN(3) > 0, random.IntN(5) == 0
	var calls []keyCall
	var rows []client.Row
	var updates []client.RowUpdate
	var versions []uint64
	for index, key := range keys {
		call := keyCall{operation: operation, id: 5*callID + index, hasCondition: hasCondition}
		if hasVersions && (operation == deleteKey || random.IntN(10) > 0) {
			call.version = uint64(1 + callID/20 + random.IntN(6))
			versions = append(versions, call.version)
		}
		calls, rows = append(calls, call), append(rows, buildAuditedRow(key, call.id, call.version))
		updates = append(updates, client.RowUpdate{Key: key, Set: map[string]any{"update_id": call.id}, Version: call.version})
	}
	var options []client.WriteOption
	if hasCondition {
		options = append(options, client.WithCondition("attributes.is_even"))
	}
	if random.IntN(5) == 0 {
		options = append(options, client.WithRequestID(fmt.Sprint("call-", callID)))
	}
	var result client.WriteResult
	startTime := r.readClock()
	switch operation {
	case insertKey:
		result, err = api.Insert(ctx, r.alias, rows, options...)
	case updateKey:
		result, err = api.Update(ctx, r.alias, updates, options...)
	default:
		result, err = api.Delete(ctx, r.alias, keys, append(options, client.WithVersions(versions...))...)
	}
	endTime := r.readClock()
	failure, _ := errors.AsType[*client.Error](err)
	for index, call := range calls {
		call.hasOutcome, call.isSkipped = err == nil, slices.Contains(result.SkippedKeys, keys[index])
		switch {
		case failure != nil && slices.Contains(failure.RefusedRows, index):
		case failure != nil && slices.Contains(failure.UnknownRows, index):
			r.recordCall(keys[index], call, startTime, unknownEndTime)
		default:
			r.recordCall(keys[index], call, startTime, endTime)
		}
	}
	return err
}

// feedFollower applies one part of the feed of a collection.
type feedFollower struct {
	name  string
	query client.ChangesQuery
	// recorder, unless it is nil, makes the reads strong and receives each change as a read of its key.
	recorder *keyRecorder
	replica  *feedReplica
	// mayBeRetired, unless it is nil, is set before a switch of the collection begins. That switch must end before the follower is stopped.
	mayBeRetired *atomic.Bool
}

// followFeed returns once it has caught up with a strong read that began after isStopping was set.
// The feed of a retired collection must end with an error instead of a page that has caught up, and no other feed may return that error.
func (f *feedFollower) followFeed(ctx context.Context, api *client.Client, random *rand.Rand, isStopping *atomic.Bool) error {
	for ; ; time.Sleep(keyCallInterval) {
		isLast, options, startTime := isStopping.Load(), []client.ReadOption{client.WithoutSessionPositions()}, int64(0)
		if f.recorder != nil {
			startTime = f.recorder.readClock()
		}
		if isLast || f.recorder != nil {
			options = append(options, client.WithStrongConsistency())
		}
		f.query.Limit = []int{1, 20, 1000}[random.IntN(3)]
		page, err := api.Changes(ctx, f.name, f.query, options...)
		mayBeRetired := f.mayBeRetired != nil && f.mayBeRetired.Load()
		if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Retryable {
			continue
		} else if mayBeRetired && failure != nil && failure.Code == codes.FailedPrecondition && strings.Contains(failure.Message, "is retired") {
			if isLast {
				return nil
			}
			continue
		} else if err != nil {
			return err
		}
		for _, change := range page.Changes {
			if err := f.replica.applyChange(change); err != nil {
				return fmt.Errorf("feed of %s: %w", f.name, err)
			}
			if f.recorder != nil {
				f.recorder.recordCall(change.Key, keyCall{operation: readKeyChange, observed: f.replica.states[change.Key]}, startTime, f.recorder.readClock())
			}
		}
		if f.query.Cursor = page.NextCursor; isLast && page.IsCaughtUp {
			if mayBeRetired {
				return fmt.Errorf("the feed of the retired collection %s has caught up, expected an error", f.name)
			}
			return nil
		}
	}
}
