package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const indexPollInterval = time.Second

// copyIndexes gives the target each index of the source, with the same text settings, the filtered attributes and at least the same
// recall target. It drops no index that only the target has. isReady is false while one of the copied indexes is still being built.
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
	original, err := s.mirror.source.DescribeTextIndex(ctx, s.sourceName)
	if errors.Is(err, client.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	copied, err := s.mirror.target.DescribeTextIndex(ctx, s.target.Name)
	if err == nil && (copied.Language != original.Language || !slices.Equal(copied.Attributes, original.Attributes)) {
		s.mirror.config.Logger.Warn("replacing the target's text index", "attributes", original.Attributes, "language", original.Language)
		err = cmp.Or(s.mirror.target.DropTextIndex(ctx, s.target.Name), client.ErrNotFound)
	}
	if errors.Is(err, client.ErrNotFound) {
		copied, err = s.mirror.target.CreateTextIndex(ctx, s.target.Name, client.TextIndexOptions{Attributes: original.Attributes, Language: original.Language})
	}
	return copied.State == client.IndexReady, err
}

func (s *session) copyVectorIndex(ctx context.Context) (isReady bool, _ error) {
	original, err := s.mirror.source.DescribeIndex(ctx, s.sourceName)
	if errors.Is(err, client.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	copied, err := s.mirror.target.DescribeIndex(ctx, s.target.Name)
	if errors.Is(err, client.ErrNotFound) || err == nil && (copied.TargetRecall < original.TargetRecall || lacksTermColumns(copied, original)) {
		options := client.IndexOptions{TargetRecall: max(original.TargetRecall, copied.TargetRecall), TermColumns: original.TermColumns}
		copied, err = s.mirror.target.CreateIndex(ctx, s.target.Name, options)
		if isUnknownField(err) {
			copied, err = s.mirror.target.CreateIndex(ctx, s.target.Name, client.IndexOptions{TargetRecall: options.TargetRecall})
		}
	}
	if copied.IsBuildingTerms {
		return false, err
	}
	if err != nil || copied.State != client.IndexUntrained {
		return copied.State == client.IndexReady, err
	}
	counted, err := s.mirror.countTargetRows(ctx, s.target)
	return counted.RowCount < uint64(copied.TrainingRowCount), err
}

// lacksTermColumns reports whether filters on the source use an attribute that the target does not index.
func lacksTermColumns(copied, original client.Index) bool {
	copiedColumns := strings.Split(copied.TermColumns, metapb.TermColumnSeparator)
	return slices.ContainsFunc(strings.Split(original.TermColumns, metapb.TermColumnSeparator), func(column string) bool {
		return column != "" && !slices.Contains(copiedColumns, column)
	})
}

// waitForIndexes returns once the target can serve the searches of the source at a similar cost.
func (s *session) waitForIndexes(ctx context.Context) error {
	for pollCount := 0; ; pollCount++ {
		if isReady, err := s.copySettings(ctx); isReady || err != nil {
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
