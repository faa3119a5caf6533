// Package feedcheck checks the pages of a change feed against the writes that were sent. Every write has a version, and the
// versions of one key ascend in the order of its writes.
package feedcheck

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

type writeID struct {
	key     string
	version uint64
}

// History holds the writes to one collection. It is safe for concurrent use.
type History struct {
	shardCount uint32

	mutex    sync.Mutex
	attempts map[writeID]client.Change
	// acknowledgedVersions holds the highest of each key.
	acknowledgedVersions map[string]uint64
}

// NewHistory returns the history of an empty collection.
func NewHistory(shardCount int) *History {
	return &History{shardCount: uint32(shardCount), attempts: map[writeID]client.Change{}, acknowledgedVersions: map[string]uint64{}}
}

// RecordAttempt must precede the call that sends write.
func (h *History) RecordAttempt(write client.Change) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.attempts[writeID{write.Key, write.Version}] = write
}

// RecordAcknowledgement follows the success of that call.
func (h *History) RecordAcknowledgement(write client.Change) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.acknowledgedVersions[write.Key] = max(h.acknowledgedVersions[write.Key], write.Version)
}

// ListAcknowledgedVersions returns the argument of Consumer.CheckCaughtUp for a strong read that begins later.
func (h *History) ListAcknowledgedVersions() map[string]uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.acknowledgedVersions)
}

func (h *History) checkContent(change client.Change) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if sent, exists := h.attempts[writeID{change.Key, change.Version}]; !exists {
		return fmt.Errorf("key %q has version %d, which was never written", change.Key, change.Version)
	} else if change.Deleted != sent.Deleted || !hasSameContent(change.Row, sent.Row) {
		return fmt.Errorf("change is %+v, expected the content of %+v", change, sent)
	}
	return nil
}

func hasSameContent(left, right client.Row) bool {
	return left.Version == right.Version && slices.Equal(left.Vector, right.Vector) &&
		maps.EqualFunc(left.Attributes, right.Attributes, func(left, right any) bool { return reflect.DeepEqual(left, right) })
}

// Consumer is the copy of one part of a collection that results from applying its pages.
type Consumer struct {
	history         *History
	part, partCount int
	lastChanges     map[string]client.Change
	// positions holds the position of the last change of each shard.
	positions map[int]uint64
}

// NewConsumer returns the consumer of an empty cursor.
func (h *History) NewConsumer(part, partCount int) *Consumer {
	return &Consumer{h, part, partCount, map[string]client.Change{}, map[int]uint64{}}
}

func (c *Consumer) getShard(key string) (shardIndex int, isInPart bool) {
	shardIndex = int(shard.RouteKey(key, c.history.shardCount))
	return shardIndex, shardIndex%c.partCount == c.part
}

// ApplyPage returns the first violation in the next page.
func (c *Consumer) ApplyPage(changes []client.Change) error {
	pageKeys := map[string]bool{}
	for _, change := range changes {
		shardIndex, isInPart := c.getShard(change.Key)
		switch previous := c.lastChanges[change.Key]; {
		case !isInPart || change.Shard != shardIndex:
			return fmt.Errorf("part %d of %d has key %q in shard %d, but it belongs to shard %d", c.part, c.partCount, change.Key, change.Shard, shardIndex)
		case pageKeys[change.Key]:
			return fmt.Errorf("a page has key %q twice", change.Key)
		case change.Position <= c.positions[shardIndex]:
			return fmt.Errorf("position %d of shard %d follows position %d", change.Position, shardIndex, c.positions[shardIndex])
		case change.Version <= previous.Version:
			return fmt.Errorf("version %d of key %q follows version %d", change.Version, change.Key, previous.Version)
		}
		if err := c.history.checkContent(change); err != nil {
			return err
		}
		pageKeys[change.Key], c.lastChanges[change.Key], c.positions[shardIndex] = true, change, change.Position
	}
	return nil
}

// CheckCaughtUp follows a page that is caught up. It requires each write in acknowledgedVersions or a later one of its key, so no
// tombstone may have expired before the first page.
func (c *Consumer) CheckCaughtUp(acknowledgedVersions map[string]uint64) error {
	for key, version := range acknowledgedVersions {
		if _, isInPart := c.getShard(key); isInPart && c.lastChanges[key].Version < version {
			return fmt.Errorf("a page is caught up at version %d of key %q, but version %d was acknowledged", c.lastChanges[key].Version, key, version)
		}
	}
	return nil
}

// CompareRows requires that the copy equals its part of rows, which are all rows of the collection.
func (c *Consumer) CompareRows(rows []client.Row) error {
	unmatched := maps.Clone(c.lastChanges)
	maps.DeleteFunc(unmatched, func(_ string, change client.Change) bool { return change.Deleted })
	for _, row := range rows {
		if _, isInPart := c.getShard(row.Key); !isInPart {
			continue
		}
		if change, exists := unmatched[row.Key]; !exists || !hasSameContent(change.Row, row) {
			return fmt.Errorf("the collection has %+v, but the feed ends at %+v", row, c.lastChanges[row.Key])
		}
		delete(unmatched, row.Key)
	}
	for key := range unmatched {
		return fmt.Errorf("the feed ends with key %q live, but the collection lacks it", key)
	}
	return nil
}
