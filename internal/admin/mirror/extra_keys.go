package mirror

import (
	"context"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// A read of the source from empty cursors lacks the deletes whose tombstones have expired, and knows nothing of an earlier source.
// It does write every row and tombstone that the source has. Once it has caught up, a key of the target is therefore extra if
// its last write precedes that read. The target's own feed lists such keys, while the copying continues.
//
// Invariant: the delete of an extra key replaces no change that has been copied. A single read would not ensure that:
//
//  1. The target's feed shows that key k is extra.
//  2. A client inserts k in the source, and the mirror copies it.
//  3. The delete of step 1 removes k from the target, and the source's feed never delivers k again.
//
// So a page with an extra key is read again, and its deletes are written, while no change is being copied.

// getExtraKeysPosition returns the target's position before the source was read from empty cursors, or "" if no extra key is left.
func (s *session) getExtraKeysPosition() string { return *s.extraKeysPosition.Load() }

// deleteExtraKeys removes the rows, and the versions of the tombstones, that the source lacks.
func (s *session) deleteExtraKeys(ctx context.Context) error {
	s.mirror.config.Logger.Info("deleting the keys that the source lacks")
	position, err := token.Decode(s.getExtraKeysPosition())
	if err != nil {
		return err
	}
	endPositions := make([]uint64, s.target.ShardCount)
	for _, entry := range position.Entries {
		endPositions[entry.Shard] = entry.Position
	}
	for page := (extraKeyPage{}); !page.IsCaughtUp; {
		cursor := page.NextCursor
		if page, err = s.readExtraKeys(ctx, cursor, endPositions); err == nil && len(page.keys) > 0 {
			s.writeMutex.Lock()
			if page, err = s.readExtraKeys(ctx, cursor, endPositions); err == nil {
				err = s.deleteKeys(ctx, page.keys, make([]uint64, len(page.keys)))
			}
			s.writeMutex.Unlock()
		}
		if err != nil {
			return err
		}
	}
	s.extraKeysPosition.Store(new(""))
	s.mirror.config.Logger.Info("the target has no extra keys")
	return nil
}

// extraKeyPage is a page of the target's feed, and the extra keys in it.
type extraKeyPage struct {
	client.ChangePage
	keys []string
}

func (s *session) readExtraKeys(ctx context.Context, cursor string, endPositions []uint64) (page extraKeyPage, err error) {
	page.ChangePage, err = retryCall(ctx, s.mirror, "read the target's changes", func() (client.ChangePage, error) {
		query := client.ChangesQuery{Cursor: cursor, Limit: client.MaxRowCount, OmitVectors: true}
		return s.mirror.target.Changes(ctx, s.target.Name, query, listStrongReadOptions(s.target)...)
	})
	for _, change := range page.Changes {
		if change.Position <= endPositions[change.Shard] && (!change.Deleted || change.Version != 0) {
			page.keys = append(page.keys, change.Key)
		}
	}
	return page, err
}
