package load

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

const (
	// VersionStreamDimension is the dimension of the collection of a VersionStream.
	VersionStreamDimension = 1

	streamKeyCount = 200
	// Only the keys from this index on get inserts and deletes without a version.
	firstUnversionedKey = 150
	// firstStreamVersion is beyond the integers that a float64 holds.
	firstStreamVersion = 1 << 63
	// An event's version is drawn from the latest versionWindow, which advance by one after stepsPerVersion steps.
	versionWindow, stepsPerVersion = 8, 20
)

// VersionStream sends versioned inserts and deletes out of order and repeatedly, as a queue with at-least-once delivery
// would, beside writes without a version. It is safe for concurrent use.
type VersionStream struct {
	collection string
	checker    *checker.Checker
	history    *checker.VersionHistory
	stepCount  atomic.Uint64
}

// NewVersionStream takes an empty collection with a tombstone retention. The stream's violations count as those of s.
func (s *Session) NewVersionStream(collection string) *VersionStream {
	return &VersionStream{collection: collection, checker: s.Checker, history: s.NewVersionHistory()}
}

// GetStepCount returns the number of calls of RunStep.
func (s *VersionStream) GetStepCount() uint64 { return s.stepCount.Load() }

func formatStreamKey(index int) string { return fmt.Sprint("stream-", index) }

// drawStreamKeys returns distinct keys from firstKey on, and prefers the lowest.
func drawStreamKeys(firstKey int) (keys []string) {
	for range 1 + mathrand.IntN(12) {
		keys = append(keys, formatStreamKey(firstKey+mathrand.IntN(1+mathrand.IntN(streamKeyCount-firstKey))))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// RunStep sends one random request through c, and resends it until it has a definite outcome.
func (s *VersionStream) RunStep(ctx context.Context, c *client.Client) error {
	lowestVersion := firstStreamVersion + s.stepCount.Add(1)/stepsPerVersion
	switch choice := mathrand.IntN(10); choice {
	case 0:
		return s.checkKeys(ctx, c, s.collection, drawStreamKeys(0))
	case 1, 2:
		return s.sendUnversionedWrite(ctx, c)
	default:
		var events []checker.VersionedEvent
		for _, key := range drawStreamKeys(0) {
			if event := (checker.VersionedEvent{Key: key, Version: lowestVersion + mathrand.Uint64N(versionWindow)}); event.IsDelete() == (choice < 5) {
				events = append(events, event)
			}
		}
		if len(events) == 0 {
			return nil
		}
		return s.deliverEvents(ctx, c, events)
	}
}

// deliverEvents resends events until a call succeeds. With a request ID, all calls are one write. Otherwise each is a new one.
func (s *VersionStream) deliverEvents(ctx context.Context, c *client.Client, events []checker.VersionedEvent) error {
	var options []client.WriteOption
	if mathrand.IntN(2) == 0 {
		options = append(options, client.WithRequestID(rand.Text()))
	}
	var checkOutcome func(skippedKeys []string)
	result, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.WriteResult, error) {
		if checkOutcome == nil || len(options) == 0 {
			checkOutcome = s.history.BeginWrite(events)
		}
		return sendEvents(ctx, c, s.collection, events, events[0].IsDelete(), options...)
	})
	if err == nil {
		checkOutcome(result.SkippedKeys)
	}
	return err
}

func sendEvents(ctx context.Context, c *client.Client, collection string, events []checker.VersionedEvent, isDelete bool, options ...client.WriteOption) (client.WriteResult, error) {
	var rows []client.Row
	var keys []string
	var versions []uint64
	for _, event := range events {
		rows = append(rows, client.Row{Key: event.Key, Vector: []float32{float32(event.Version - firstStreamVersion)}, Version: event.Version})
		keys, versions = append(keys, event.Key), append(versions, event.Version)
	}
	if isDelete {
		return c.Delete(ctx, collection, keys, append(options, client.WithVersions(versions...))...)
	}
	return c.Insert(ctx, collection, rows, options...)
}

func (s *VersionStream) sendUnversionedWrite(ctx context.Context, c *client.Client) error {
	keys, choice := drawStreamKeys(firstUnversionedKey), mathrand.IntN(6)
	var rows []client.Row
	for _, key := range keys {
		s.history.BeginUnversionedWrite(key)
		rows = append(rows, client.Row{Key: key, Vector: []float32{-1}})
	}
	result, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.WriteResult, error) {
		switch choice {
		case 0, 1:
			return c.Insert(ctx, s.collection, rows)
		case 2:
			return c.Delete(ctx, s.collection, keys)
		case 3:
			return c.Insert(ctx, s.collection, rows, client.WithCondition("true"))
		case 4:
			return c.DeleteByFilter(ctx, s.collection, fmt.Sprintf("key == %q", keys[0]))
		default:
			return c.Update(ctx, s.collection, []client.RowUpdate{{Key: drawStreamKeys(0)[0], Set: map[string]any{"is_updated": true}}})
		}
	})
	if choice < 4 && len(result.SkippedKeys) > 0 {
		s.checker.ReportViolation(checker.WrongOutcome, "a write without a version skipped %q", result.SkippedKeys)
	}
	return err
}

func (s *VersionStream) checkKeys(ctx context.Context, c *client.Client, collection string, keys []string) error {
	var lowerBounds []uint64
	for _, key := range keys {
		lowerBounds = append(lowerBounds, s.history.GetAcknowledgedVersion(key))
	}
	result, err := repeatUntilDefinite(ctx, func(ctx context.Context) (client.GetResult, error) {
		return c.Get(ctx, collection, keys, client.WithStrongConsistency())
	})
	if err != nil {
		return err
	}
	rows := map[string]checker.VersionedRow{}
	for _, row := range result.Rows {
		read := checker.VersionedRow{IsLive: true, Version: row.Version}
		if row.Vector[0] >= 0 {
			read.EventVersion = firstStreamVersion + uint64(row.Vector[0])
		}
		rows[row.Key] = read
	}
	for index, key := range keys {
		s.history.CheckRow(key, lowerBounds[index], rows[key])
	}
	return nil
}

// CheckAllKeys requires each key of collection, which is the stream's or a copy of it, to have its highest version, live
// or deleted. Every step must have succeeded. A tombstone's version shows only in that it makes a write skip the key.
func (s *VersionStream) CheckAllKeys(ctx context.Context, c *client.Client, collection string) error {
	var keys []string
	var events []checker.VersionedEvent
	for index := range streamKeyCount {
		keys = append(keys, formatStreamKey(index))
		if version := s.history.GetAcknowledgedVersion(keys[index]); version > 0 {
			events = append(events, checker.VersionedEvent{Key: keys[index], Version: version})
		}
	}
	if err := s.checkKeys(ctx, c, collection, keys); err != nil {
		return err
	}
	result, err := sendEvents(ctx, c, collection, events, false)
	if err == nil && len(result.SkippedKeys) != len(events) {
		s.checker.ReportViolation(checker.WrongOutcome, "collection %q skipped the highest version of only %d of %d keys", collection, len(result.SkippedKeys), len(events))
	}
	return err
}
