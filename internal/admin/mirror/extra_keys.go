package mirror

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
)

// A feed that starts with an empty cursor lacks the deletes whose tombstones have expired, and those of an earlier source. The
// target's keys are therefore scanned, and looked up in the source, while the feed continues.
//
// Invariant: such a delete replaces no change that the feed has delivered. A single lookup would not ensure that:
//
//  1. The scan finds key k in the target, and the lookup does not find it in the source.
//  2. A client inserts k in the source, and the feed copies it.
//  3. The delete of step 1 removes k from the target, and the feed never delivers k again.
//
// So both collections are read again while no page is being written.

const extraKeyPageSize = 1000

// deleteExtraKeys deletes the rows of the target that the source lacks.
func (s *session) deleteExtraKeys(ctx context.Context) error {
	s.mirror.config.Logger.Info("deleting the keys that the source lacks")
	// Waiting for the feed takes a poll interval, so the candidates of several pages share one wait.
	var candidates []string
	for query, isLastPage := (client.ScanQuery{Limit: extraKeyPageSize, OutputAttributes: []string{}}), false; !isLastPage; {
		page, err := retryCall(ctx, s.mirror, "scan the target", func() (client.ScanResult, error) {
			return s.mirror.target.Scan(ctx, s.target.Name, query, listStrongReadOptions(s.target)...)
		})
		if err != nil {
			return err
		}
		missing, err := s.selectMissingKeys(ctx, listKeys(page.Rows))
		if err != nil {
			return err
		}
		candidates, query.Cursor, isLastPage = append(candidates, missing...), page.NextCursor, page.NextCursor == ""
		if len(candidates) < client.MaxRowCount && !isLastPage {
			continue
		}
		// A prefetched page may hold an older row of a candidate. After this wait, its tombstone has been written too.
		if err := s.parts.waitUntilCopied(ctx, time.Now()); err != nil {
			return err
		}
		for keys := range slices.Chunk(candidates, extraKeyPageSize) {
			if err := s.deleteIfMissing(ctx, keys); err != nil {
				return err
			}
		}
		candidates = nil
	}
	s.hasExtraKeys.Store(false)
	s.mirror.config.Logger.Info("the target has no extra keys")
	return nil
}

func (s *session) deleteIfMissing(ctx context.Context, keys []string) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// A key that the feed has deleted meanwhile must keep the version of its tombstone.
	live, err := retryCall(ctx, s.mirror, "read the target", func() (client.GetResult, error) {
		return s.mirror.target.GetWithoutVectors(ctx, s.target.Name, keys, listStrongReadOptions(s.target)...)
	})
	if err != nil {
		return err
	}
	missing, err := s.selectMissingKeys(ctx, listKeys(live.Rows))
	if err != nil {
		return err
	}
	return s.deleteKeys(ctx, missing, make([]uint64, len(missing)))
}

// selectMissingKeys returns those of keys that have no row in the source.
func (s *session) selectMissingKeys(ctx context.Context, keys []string) ([]string, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	found, err := retryCall(ctx, s.mirror, "read the source", func() (client.GetResult, error) {
		return s.mirror.source.GetWithoutVectors(ctx, s.mirror.config.SourceName, keys, listStrongReadOptions(s.source)...)
	})
	if err != nil {
		return nil, s.explainReadError(ctx, err)
	}
	isFound := make(map[string]bool, len(found.Rows))
	for _, row := range found.Rows {
		isFound[row.Key] = true
	}
	return slices.DeleteFunc(keys, func(key string) bool { return isFound[key] }), nil
}

func listKeys(rows []client.Row) []string {
	keys := make([]string, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	return keys
}
