package metastore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// termConfirmation keeps a gateway or flush node from acting on a quorum of former meta nodes. Those were stopped when they were declared
// lost, so they return in a new Raft term, or after a pause at least to nodes that have lacked a quorum. The log nodes have stored
// the later generation before it was installed.
//
// Invariant: a call returns an answer of the meta nodes only if, after the first answer of that term and the last lack of a quorum,
// the log nodes knew no later generation. Otherwise:
//
//  1. B and C are declared lost, and the metadata is rebuilt on A, which then fails.
//  2. B and C return. Before a log node has reached them, they commit an alias, and a gateway acknowledges it.
//  3. They rejoin A, which does not have the alias.
type termConfirmation struct {
	readLogGeneration func(context.Context) (int64, error)
	// lock is held while the log nodes are asked.
	lock          *semaphore.Weighted
	confirmedTerm atomic.Uint64
}

var errGenerationSuperseded = errors.New("a rebuild has superseded the metadata of these meta nodes; if they do not rejoin it, run `veclog declare-lost` again")

type skipConfirmationKey struct{}

// SkipConfirmation returns a context for calls that must work without any log node. A quorum of former meta nodes may answer them.
func SkipConfirmation(ctx context.Context) context.Context {
	return context.WithValue(ctx, skipConfirmationKey{}, true)
}

func (c *etcdConnection) resetConfirmation() {
	if c.confirmation != nil {
		c.confirmation.confirmedTerm.Store(0)
	}
}

// confirmTerm must be called after an answer of term has arrived. It sends nothing if that term is confirmed.
func (c *etcdConnection) confirmTerm(ctx context.Context, term uint64) error {
	confirmation := c.confirmation
	if confirmation == nil || term <= confirmation.confirmedTerm.Load() || ctx.Value(skipConfirmationKey{}) != nil {
		return nil
	}
	ctx, cancel := wait.JoinContexts(ctx, c.lifetime)
	defer cancel()
	err := wait.RetryPolicy{Backoff: wait.NewConstantBackoff(retryDelay)}.Run(ctx, func(ctx context.Context) error {
		if err := confirmation.lock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer confirmation.lock.Release(1)
		if term <= confirmation.confirmedTerm.Load() {
			return nil
		}
		if !c.history.isSuperseded() {
			generation, err := confirmation.readLogGeneration(ctx)
			if err != nil {
				return err
			}
			seen, _ := c.history.getHistory()
			c.history.raiseMinGeneration(seen.clusterID, generation)
		}
		if c.history.isSuperseded() {
			return errGenerationSuperseded
		}
		confirmation.confirmedTerm.Store(term)
		return nil
	})
	if err != nil {
		return fmt.Errorf("no log node has confirmed that the meta nodes are current: %w", err)
	}
	return nil
}
