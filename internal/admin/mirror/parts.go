package mirror

import (
	"context"
	"slices"
	"sync"
	"time"
)

// partTable holds how far each part of the source's change feed has been written to the target. It is safe for concurrent use.
type partTable struct {
	creationTime time.Time

	mutex sync.Mutex
	parts []partState
	// changed is closed and replaced by each advance.
	changed chan struct{}
}

type partState struct {
	cursor string
	// The target has every write of the part that was acknowledged before copiedTime, which is zero until the part has caught up.
	copiedTime     time.Time
	remainingCount uint64
	// advanceTime is that of the last page, or zero.
	advanceTime time.Time
}

func newPartTable(cursors []string) *partTable {
	t := &partTable{creationTime: time.Now(), changed: make(chan struct{})}
	for _, cursor := range cursors {
		t.parts = append(t.parts, partState{cursor: cursor})
	}
	return t
}

// advance records that the target has every change of page.
func (t *partTable) advance(index int, page timedPage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	part := &t.parts[index]
	part.advanceTime = time.Now()
	if part.cursor, part.remainingCount = page.NextCursor, page.RemainingCount; page.IsCaughtUp {
		part.copiedTime = page.readTime
	}
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *partTable) listCursors() (cursors []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, part := range t.parts {
		cursors = append(cursors, part.cursor)
	}
	return cursors
}

// getAdvanceTime returns the earliest advanceTime.
func (t *partTable) getAdvanceTime() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.MinFunc(t.parts, func(a, b partState) int { return a.advanceTime.Compare(b.advanceTime) }).advanceTime
}

// getProgress returns the earliest copiedTime, and the sum of the remaining counts.
func (t *partTable) getProgress() (copiedTime time.Time, remainingCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	copiedTime = t.parts[0].copiedTime
	for _, part := range t.parts {
		if remainingCount += part.remainingCount; part.copiedTime.Before(copiedTime) {
			copiedTime = part.copiedTime
		}
	}
	return copiedTime, remainingCount
}

// waitUntilCopied returns once the target has every write that was acknowledged before acknowledgedTime.
func (t *partTable) waitUntilCopied(ctx context.Context, acknowledgedTime time.Time) error {
	for {
		t.mutex.Lock()
		changed := t.changed
		t.mutex.Unlock()
		if copiedTime, _ := t.getProgress(); copiedTime.After(acknowledgedTime) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
