package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/changecursor"
)

const (
	// A part that has caught up reads once in pollInterval, so that each call carries many rows (journal/mirror-protocol.md).
	pollInterval = 200 * time.Millisecond
	// A page has at most maxPageRowCount changes, and maxPageVectorBytes of float32 components.
	maxPageRowCount    = 2000
	maxPageVectorBytes = 6 << 20
	// maxRefusalCount bounds the attempts of a write that fails with FAILED_PRECONDITION.
	maxRefusalCount = 3
)

// timedPage is a strong read that began at readTime.
type timedPage struct {
	client.ChangePage
	readTime time.Time
}

// startPart copies one part of the feed. It reads the next page during the write of the previous one.
func (s *session) startPart(ctx context.Context, tasks *errgroup.Group, index int) {
	pages := make(chan timedPage)
	tasks.Go(func() error {
		defer close(pages)
		return s.readPages(ctx, index, pages)
	})
	tasks.Go(func() error {
		for page := range pages {
			if err := s.writePage(ctx, page.Changes); err != nil {
				return err
			}
			s.parts.advance(index, page)
		}
		return nil
	})
}

// readPages returns only with an error.
func (s *session) readPages(ctx context.Context, index int, pages chan<- timedPage) error {
	cursors := s.parts.listCursors()
	query := client.ChangesQuery{Cursor: cursors[index], Limit: min(maxPageRowCount, maxPageVectorBytes/(4*s.source.Dimension)), Part: index, PartCount: len(cursors)}
	for {
		page, err := retryCall(ctx, s.mirror, "read the source's changes", func() (page timedPage, err error) {
			page.readTime = time.Now()
			// With an expected ID, a read through an alias would stay on an earlier target, and report that as caught up.
			page.ChangePage, err = s.mirror.source.Changes(ctx, s.sourceName, query, client.WithStrongConsistency(), client.WithoutSessionPositions())
			return page, err
		})
		if err != nil {
			return s.explainReadError(ctx, err)
		}
		if cursor, err := changecursor.Decode(page.NextCursor); err != nil {
			return err
		} else if id := shard.FormatCollectionID(cursor.CollectionID); id != s.source.ID {
			return fmt.Errorf("%w: %q has the ID %s, expected %s", errSourceReplaced, s.sourceName, id, s.source.ID)
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return ctx.Err()
		}
		if query.Cursor = page.NextCursor; page.IsCaughtUp {
			if err := wait.Sleep(ctx, time.Until(page.readTime.Add(pollInterval))); err != nil {
				return err
			}
		}
	}
}

// explainReadError returns errSourceReplaced if that is why a read of the source has failed with err. Its result for a source that has
// lost writes is no client.ErrCursorExpired, because a new copy would delete what may be the only copy of those writes.
func (s *session) explainReadError(ctx context.Context, err error) error {
	if errors.Is(err, client.ErrCursorHistoryChanged) {
		return fmt.Errorf("source %q has returned to an earlier state, as from old disks, so target %q may have the only copy of later writes; "+
			"export or promote the target, or run `veclog collection demote %[2]s` to let the next mirror replace its rows", s.source.Name, s.target.Name)
	}
	if _, describeErr := s.describeSource(ctx); errors.Is(describeErr, errSourceReplaced) {
		return describeErr
	}
	return err
}

// writePage relies on a page having each key at most once, so that the order of its rows and deletes does not matter.
func (s *session) writePage(ctx context.Context, changes []client.Change) error {
	rows := make([]client.Row, 0, len(changes))
	var deletedKeys []string
	var deletedVersions []uint64
	for _, change := range changes {
		if change.Deleted {
			deletedKeys, deletedVersions = append(deletedKeys, change.Key), append(deletedVersions, change.Version)
		} else {
			rows = append(rows, change.Row)
		}
	}
	s.writeMutex.RLock()
	defer s.writeMutex.RUnlock()
	// Deletes go first, so that a row which the target refuses delays no takedown of its page.
	if err := s.deleteKeys(ctx, deletedKeys, deletedVersions); err != nil {
		return err
	}
	err := s.runWrite(ctx, len(rows), func() (client.WriteResult, error) {
		return s.writer.Insert(ctx, s.target.Name, rows, client.WithExpectedID(s.target.ID))
	})
	if errors.Is(err, client.ErrInvalidArgument) {
		return fmt.Errorf("target %q refuses a row, and no row is skipped; change or delete the row in the source and run the command again, "+
			"or use a target with other settings: %w", s.target.Name, err)
	}
	return err
}

func (s *session) deleteKeys(ctx context.Context, keys []string, versions []uint64) error {
	return s.runWrite(ctx, len(keys), func() (client.WriteResult, error) {
		return s.writer.Delete(ctx, s.target.Name, keys, client.WithVersions(versions...), client.WithExpectedID(s.target.ID))
	})
}

// runWrite repeats write, which has rowCount rows, until it succeeds or cannot succeed.
func (s *session) runWrite(ctx context.Context, rowCount int, write func() (client.WriteResult, error)) (err error) {
	if rowCount == 0 {
		return nil
	}
	s.positions.raiseBounds(0, uint64(rowCount))
	// A deposed log leader that lacks this session's fence gives the same error as a later fence, and so does an expired attempt.
	for range maxRefusalCount {
		if _, err = retryCall(ctx, s.mirror, "write to the target", write); status.Code(err) != codes.FailedPrecondition {
			break
		}
		if err := wait.Sleep(ctx, checkpointInterval); err != nil {
			return err
		}
	}
	if err == nil {
		s.positions.raiseBounds(uint64(rowCount), 0)
		s.mirror.copiedCount.Add(uint64(rowCount))
		s.lastWriteTime.Store(new(time.Now()))
	}
	return err
}
