package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	barrierPollInterval     = 25 * time.Millisecond
	barrierProgressInterval = 10 * time.Second
)

// barrier synchronizes the generators of one shared collection through a second collection, so they need no common clock.
//
// In each round, a generator writes a row with its random ID and the IDs that it has read from all rows of that round.
// The round ends when every row lists the present IDs. A row of an earlier run lacks the reader's ID, so it ends no round.
type barrier struct {
	client                      *client.Client
	collection, id              string
	partIndex, partCount, round int
	progress                    io.Writer
}

func newBarrier(veclog *client.Client, config Config, progress io.Writer) *barrier {
	return &barrier{
		client: veclog, collection: config.Collection + "-barrier", id: rand.Text(),
		partIndex: config.PartIndex, partCount: config.PartCount, progress: progress,
	}
}

// waitForAllParts returns once every generator has called it as often as this one. It has no timeout.
func (b *barrier) waitForAllParts(ctx context.Context) error {
	if b.partCount == 1 {
		return nil
	}
	if err := b.runRound(ctx); err != nil {
		return fmt.Errorf("wait for %d parts in collection %q: %w", b.partCount, b.collection, err)
	}
	b.round++
	return nil
}

func (b *barrier) runRound(ctx context.Context) error {
	if b.round == 0 {
		createCtx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		if _, err := b.client.CreateCollection(createCtx, client.Collection{Name: b.collection, Dimension: 1, Metric: client.L2, ShardCount: 1}); err != nil {
			return err
		}
	}
	for reportedAt := time.Now(); ; {
		lateParts, err := b.exchangeIDs(ctx)
		if err != nil || len(lateParts) == 0 {
			return err
		}
		if time.Since(reportedAt) >= barrierProgressInterval {
			fmt.Fprintf(b.progress, "waiting for parts %v\n", lateParts)
			reportedAt = time.Now()
		}
		if err := sleepUntil(ctx, time.Now().Add(barrierPollInterval)); err != nil {
			return err
		}
	}
}

// exchangeIDs updates this generator's row, and returns the parts whose rows did not list the present IDs.
func (b *barrier) exchangeIDs(ctx context.Context) (lateParts []int, err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	keys, ids, listedIDs := make([]string, b.partCount), make([]string, b.partCount), make([]string, b.partCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("round-%d-part-%d", b.round, index)
	}
	response, err := b.client.Get(ctx, b.collection, keys)
	if err != nil {
		return nil, err
	}
	for _, row := range response.Rows {
		index := slices.Index(keys, row.Key)
		ids[index], listedIDs[index] = fmt.Sprint(row.Attributes["id"]), fmt.Sprint(row.Attributes["listed_ids"])
	}
	ids[b.partIndex] = b.id
	presentIDs := strings.Join(ids, ",")
	for index, listed := range listedIDs {
		if listed != presentIDs {
			lateParts = append(lateParts, index)
		}
	}
	if slices.Contains(lateParts, b.partIndex) {
		row := client.Row{Key: keys[b.partIndex], Vector: []float32{0}, Attributes: map[string]any{"id": b.id, "listed_ids": presentIDs}}
		_, err = b.client.Insert(ctx, b.collection, []client.Row{row})
	}
	return lateParts, err
}
