package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// Spark and Hadoop use these names too. Import refuses a directory with unfinishedMarker.
	unfinishedMarker = "_temporary"
	successMarker    = "_SUCCESS"
	// ownerMarkerPrefix and a random text name the export that is writing a directory.
	ownerMarkerPrefix = "_export-"
	// A running export replaces a file with heartbeatPrefix at each interval. It counts as ended after missedHeartbeatLimit of them.
	heartbeatPrefix          = "_heartbeat-"
	defaultHeartbeatInterval = time.Second
	missedHeartbeatLimit     = 10
)

// exportFilePattern matches the names that an export writes, and those of its temporary and spool files, which end with digits.
var exportFilePattern = regexp.MustCompile(`^(\.veclog-|\.?(part-\d{5,}\.(?i:parquet|arrow|feather|ipc|(jsonl|ndjson)(\.gz|\.zstd?)?)|_temporary|_SUCCESS|_(export|heartbeat)-[A-Z2-7]{26}))\d*$`)

// outputDirectory is a store that refuses every file once another export has taken its directory.
type outputDirectory struct {
	outputStore
	path, ownerKey string
}

func writeNothing(io.Writer) error { return nil }

// claimDirectory takes a directory that is empty or holds only an export that has ended unfinished, which it deletes.
func claimDirectory(ctx context.Context, target destination, heartbeatInterval time.Duration) (outputDirectory, error) {
	d := outputDirectory{target.store, target.path, target.path + ownerMarkerPrefix + rand.Text()}
	keys, err := d.List(ctx, d.path)
	if err != nil {
		return d, err
	}
	isUnfinished := slices.Contains(keys, d.path+unfinishedMarker)
	for _, key := range keys {
		if !isUnfinished || !exportFilePattern.MatchString(strings.TrimPrefix(key, d.path)) {
			return d, fmt.Errorf("the destination already holds %q, expected an empty or new directory, or only an unfinished export", key)
		}
	}
	if isUnfinished {
		err = d.checkAbandoned(ctx, keys, heartbeatInterval)
	} else {
		err = d.outputStore.Create(ctx, d.path+unfinishedMarker, writeNothing)
	}
	if err != nil {
		return d, err
	}
	// In key order, the earlier owner loses its marker before its parts.
	for _, key := range keys {
		if key != d.path+unfinishedMarker {
			if err := d.Delete(ctx, key); err != nil {
				return d, err
			}
		}
	}
	return d, d.outputStore.Create(ctx, d.ownerKey, writeNothing)
}

// checkAbandoned fails unless the directory still holds exactly keys after missedHeartbeatLimit intervals. It compares no clocks.
func (d outputDirectory) checkAbandoned(ctx context.Context, keys []string, heartbeatInterval time.Duration) error {
	for range missedHeartbeatLimit {
		if err := wait.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
		current, err := d.List(ctx, d.path)
		if err != nil {
			return err
		}
		if !slices.Equal(current, keys) {
			return errors.New("another export is writing to the destination")
		}
	}
	return nil
}

// startHeartbeats changes the directory's listing at each interval, until stop is called. A failure only permits a takeover.
func (d outputDirectory) startHeartbeats(ctx context.Context, interval time.Duration) (stop func()) {
	sleepContext, cancel := context.WithCancel(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		for sleepContext.Err() == nil {
			key := d.path + heartbeatPrefix + rand.Text()
			_ = d.outputStore.Create(ctx, key, writeNothing)
			_ = wait.Sleep(sleepContext, interval)
			_ = d.Delete(ctx, key)
		}
	})
	return func() {
		cancel()
		heartbeats.Wait()
	}
}

func (d outputDirectory) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return d.outputStore.Create(ctx, key, func(output io.Writer) error {
		if err := write(output); err != nil {
			return err
		}
		keys, err := d.List(ctx, d.path)
		owners := slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, d.path+ownerMarkerPrefix) })
		if err == nil && !slices.Equal(owners, []string{d.ownerKey}) {
			return errors.New("another export has taken the destination")
		}
		return err
	})
}

// markComplete fails if an earlier owner has stored a part that it was uploading when it lost the directory.
func (d outputDirectory) markComplete(ctx context.Context, partCount int) error {
	keys, err := d.List(ctx, d.path)
	if err != nil {
		return err
	}
	if parts := slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, d.path+"part-") }); len(parts) != partCount {
		return fmt.Errorf("the destination holds %d parts, expected %d; another export has written to it", len(parts), partCount)
	}
	if err := d.Create(ctx, d.path+successMarker, writeNothing); err != nil {
		return err
	}
	if err := d.Delete(ctx, d.ownerKey); err != nil {
		return err
	}
	return d.Delete(ctx, d.path+unfinishedMarker)
}
