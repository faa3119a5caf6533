package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	// maxSnapshotAge lets compaction and garbage collection replace a snapshot's segments before its restore.
	maxSnapshotAge = 6 * time.Second
	// One in backupPeriod copies of the collection is a backup, and the others are snapshots.
	backupPeriod = 3
	// readsPerSwitch is the number of calls through the alias after each switch.
	readsPerSwitch = 10
)

// lifecycle administers the collection of a catalogue run: it switches an alias between that and an empty collection,
// restores snapshots and backups, and finally drops and undrops it.
type lifecycle struct {
	*Recorder
	// targets holds the recorded collection, then the empty one.
	targets     [2]client.Collection
	alias       string
	switchCount int
	dropStart   time.Duration
}

func (r *Recorder) startLifecycle(ctx context.Context, collection client.Collection) (*lifecycle, error) {
	empty, err := r.library.CreateCollection(ctx, client.Collection{Name: collection.Name + "-empty", Dimension: dimension, Metric: client.L2, ShardCount: 1})
	if err != nil {
		return nil, fmt.Errorf("create the second target of the alias: %w", err)
	}
	l := &lifecycle{Recorder: r, targets: [2]client.Collection{collection, empty}, alias: collection.Name + "-alias"}
	return l, l.switchAlias(collection)
}

func waitFor(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// run ends with the drop, which begins when ctx ends.
func (l *lifecycle) run(ctx context.Context) error {
	var switches sync.WaitGroup
	var aliasErr, copyErr error
	switches.Go(func() { aliasErr = l.switchAliasPeriodically(ctx) })
	random := rand.New(rand.NewPCG(l.config.Seed, 0))
	for index := 0; copyErr == nil && (index == 0 || ctx.Err() == nil); index++ {
		waitFor(ctx, time.Duration(random.Int64N(int64(time.Second))))
		if name := fmt.Sprint("copy-", index); l.config.Binary != "" && (l.config.Seed+uint64(index))%backupPeriod == 0 {
			copyErr = l.restoreBackup(name)
		} else {
			copyErr = l.restoreSnapshot(ctx, name, time.Duration(random.Int64N(int64(maxSnapshotAge))))
		}
	}
	switches.Wait()
	l.dropStart = time.Since(l.start)
	l.recordEvent(Event{Transport: "go", Start: l.dropStart, End: l.dropStart, Request: Request{Operation: Drop}})
	return errors.Join(aliasErr, copyErr, l.library.DropCollectionWithID(context.WithoutCancel(ctx), l.targets[0].Name, l.targets[0].ID))
}

func (l *lifecycle) switchAlias(target client.Collection) error {
	request := Request{Operation: SetAlias, Collection: l.alias, Target: target.Name, ExpectedID: target.ID, Timeout: attemptTimeout}
	for index, deadline := 0, time.Now().Add(recoveryTimeout); ; index++ {
		failure := l.recordCall(l.getGateway(l.switchCount+index), request).Failure
		if failure == nil {
			l.switchCount++
			return nil
		}
		if !failure.IsRetryable || time.Now().After(deadline) {
			return fmt.Errorf("set alias %s: %s", l.alias, failure.Message)
		}
		time.Sleep(retryInterval)
	}
}

func (l *lifecycle) getGateway(index int) *endpoint {
	gateways := l.workers[0].endpoints
	return gateways[index%len(gateways)]
}

// switchAliasPeriodically ends with the empty target, because the target of an alias cannot be dropped.
func (l *lifecycle) switchAliasPeriodically(ctx context.Context) error {
	for index := 1; ; index++ {
		if err := l.switchAlias(l.targets[index%2]); err != nil {
			return err
		}
		for readIndex := range readsPerSwitch {
			// The token belongs to the recorded collection, so a read of the other target must ignore it.
			request := Request{Operation: ResolveAlias, Collection: l.alias, Timeout: readTimeout}
			if token := l.lastToken.Load(); token != nil {
				request.Tokens = []string{*token}
			}
			l.recordCall(l.getGateway(readIndex), request)
		}
		if ctx.Err() != nil && index%2 == 1 {
			return nil
		}
	}
}

// restoreSnapshot creates a snapshot, restores it after age or the end of loadContext, and records its rows.
func (l *lifecycle) restoreSnapshot(loadContext context.Context, name string, age time.Duration) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(loadContext), 2*recoveryTimeout)
	defer cancel()
	source, start := l.targets[0].Name, time.Since(l.start)
	if _, err := l.library.CreateSnapshot(ctx, source, client.SnapshotOptions{Name: name}); err != nil {
		return fmt.Errorf("create snapshot %s: %w", name, err)
	}
	end := time.Since(l.start)
	waitFor(loadContext, age)
	restored, err := l.library.RestoreSnapshot(ctx, source, name, client.RestoreOptions{TargetName: source + "-" + name})
	if err != nil {
		return fmt.Errorf("restore snapshot %s: %w", name, err)
	}
	return errors.Join(l.library.DeleteSnapshot(ctx, source, name), l.recordCopy(ctx, restored, start, end))
}

// undropCollection records the rows of the dropped collection, and then erases everything of the run.
func (l *lifecycle) undropCollection() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*recoveryTimeout)
	defer cancel()
	source := l.targets[0]
	restored, err := l.library.UndropCollection(ctx, source.Name, source.ID, client.RestoreOptions{TargetName: source.Name + "-undropped"})
	if err != nil {
		return fmt.Errorf("undrop collection %s: %w", source.Name, err)
	}
	return errors.Join(l.recordCopy(ctx, restored, l.dropStart, time.Since(l.start)),
		l.library.DeleteAlias(ctx, l.alias), l.library.PurgeCollection(ctx, l.targets[1].Name, l.targets[1].ID))
}

// recordCopy records each shard of a restored collection as a read between start and end, and purges the collection.
// A copy keeps the positions of its source.
func (l *lifecycle) recordCopy(ctx context.Context, restored client.Collection, start, end time.Duration) error {
	for shard, attempt := 0, 0; shard < shardCount; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		response := l.getGateway(attempt).sendRequest(attemptContext, &Request{Operation: Export, Collection: restored.Name, ExpectedID: restored.ID, Shard: shard})
		if cancel(); response.Failure == nil {
			l.recordEvent(Event{Transport: "grpc", Start: start, End: end, Request: Request{Operation: ReadCopy, Shard: shard}, Response: response})
			shard++
		} else if waitFor(ctx, retryInterval); !response.Failure.IsRetryable || ctx.Err() != nil {
			return fmt.Errorf("export shard %d of collection %s: %s", shard, restored.Name, response.Failure.Message)
		}
	}
	return l.library.PurgeCollection(ctx, restored.Name, restored.ID)
}
