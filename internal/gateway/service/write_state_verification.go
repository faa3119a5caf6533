package service

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

const (
	// verificationTimeout is short, so that collections without a log quorum delay the others little.
	verificationTimeout     = 3 * time.Second
	verificationConcurrency = 32
)

// verifyWriteStates compares the write states with the fences of the logs after each rebuild of the metadata, until ctx ends.
// Every gateway does so.
func (a *administrator) verifyWriteStates(ctx context.Context) {
	for wait.Sleep(ctx, writeStatePollInterval) == nil {
		state := a.Catalog.GetState()
		var verifications errgroup.Group
		verifications.SetLimit(verificationConcurrency)
		for id := range state.UnverifiedWriteStates {
			if state.Collections[id] != nil && !state.IsDropped(id) {
				verifications.Go(func() error { return a.verifyWriteState(ctx, state, id) })
			}
		}
		if err := verifications.Wait(); err != nil {
			a.Logger.Debug("a write state is not verified yet", "error", err)
		}
	}
}

func (a *administrator) verifyWriteState(ctx context.Context, state *metastore.CatalogState, collectionID uint64) error {
	if !a.Catalog.GetState().UnverifiedWriteStates[collectionID] {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	fences, err := logclient.ReadFences(ctx, a.Log, state.Collections[collectionID])
	if err != nil {
		return err
	}
	return a.SnapshotStore.VerifyWriteState(ctx, state, collectionID, fences)
}
