package bench

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// createTextIndex returns once the index is ready.
func (t *target) createTextIndex(ctx context.Context) error {
	const pollInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, indexReadyTimeout)
	defer cancel()
	index, err := t.client.CreateTextIndex(ctx, t.collection, client.TextIndexOptions{Attributes: []string{checker.KeywordAttribute}})
	for err == nil && index.State != client.IndexReady {
		if err = sleepUntil(ctx, time.Now().Add(pollInterval)); err == nil {
			index, err = t.client.DescribeTextIndex(ctx, t.collection)
		}
	}
	return err
}
