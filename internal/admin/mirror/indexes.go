package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const indexPollInterval = time.Second

// copyIndexes gives the target each index that only the source has. isReady is false while one of the target's is still being built.
func (s *session) copyIndexes(ctx context.Context) (isReady bool, _ error) {
	return retryCall(ctx, s.mirror, "copy the index settings", func() (bool, error) {
		isVectorIndexReady, err := s.copyVectorIndex(ctx)
		if err != nil {
			return false, err
		}
		isTextIndexReady, err := s.copyTextIndex(ctx)
		return isVectorIndexReady && isTextIndexReady, err
	})
}

func (s *session) copyTextIndex(ctx context.Context) (isReady bool, _ error) {
	original, err := s.mirror.source.DescribeTextIndex(ctx, s.mirror.config.SourceName)
	if errors.Is(err, client.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	copied, err := s.mirror.target.DescribeTextIndex(ctx, s.target.Name)
	if errors.Is(err, client.ErrNotFound) {
		copied, err = s.mirror.target.CreateTextIndex(ctx, s.target.Name, client.TextIndexOptions{Attributes: original.Attributes, Language: original.Language})
	}
	return copied.State == client.IndexReady, err
}

func (s *session) copyVectorIndex(ctx context.Context) (isReady bool, _ error) {
	original, err := s.mirror.source.DescribeIndex(ctx, s.mirror.config.SourceName)
	if errors.Is(err, client.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	copied, err := s.mirror.target.DescribeIndex(ctx, s.target.Name)
	if errors.Is(err, client.ErrNotFound) {
		copied, err = s.mirror.target.CreateIndex(ctx, s.target.Name, client.IndexOptions{TargetRecall: original.TargetRecall})
	}
	if err != nil || copied.State != client.IndexUntrained {
		return copied.State == client.IndexReady, err
	}
	counted, err := s.mirror.countTargetRows(ctx, s.target)
	return counted.RowCount < uint64(copied.TrainingRowCount), err
}

// waitForIndexes returns once the target can serve the searches of the source at a similar cost.
func (s *session) waitForIndexes(ctx context.Context) error {
	for pollCount := 0; ; pollCount++ {
		if isReady, err := s.copyIndexes(ctx); isReady || err != nil {
			return err
		}
		if pollCount == 1 {
			s.mirror.config.Logger.Info("waiting for the target's indexes; `veclog index describe` shows their progress")
		}
		if err := wait.Sleep(ctx, indexPollInterval); err != nil {
			return err
		}
	}
}
