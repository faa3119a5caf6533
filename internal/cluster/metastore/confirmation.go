package metastore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// LogHistory is what some log nodes know of the metadata.
type LogHistory struct {
	// Generation is the latest one.
	Generation int64
	Markers    []*metapb.HistoryMarker
}

// termConfirmation keeps a gateway or flush node from acting on a quorum of former meta nodes. Those were stopped when they were declared
// lost, so they return in a new Raft term, or after a pause at least to nodes that have lacked a quorum. The log nodes have stored
// the later generation before it was installed.
//
// Invariant: a call returns an answer of the meta nodes only if, after the first answer of that term and the last lack of a quorum,
// the log nodes knew no later generation, and no marker that the meta nodes lack. Otherwise:
//
//  1. B and C are declared lost, and the metadata is rebuilt on A, which then fails.
//  2. B and C return. Before a log node has reached them, they commit an alias, and a gateway acknowledges it.
//  3. They rejoin A, which does not have the alias.
type termConfirmation struct {
	readLogHistory func(context.Context) (LogHistory, error)
	// lock is held while the log nodes are asked.
	lock          *semaphore.Weighted
	confirmedTerm atomic.Uint64
	// missingMarker is set while a log node's marker proves that this node has read an old meta disk. It outlasts that log node.
	missingMarker atomic.Pointer[metapb.HistoryMarker]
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
		var markers []*metapb.HistoryMarker
		if !c.history.isSuperseded() {
			known, err := confirmation.readLogHistory(ctx)
			if err != nil {
				return err
			}
			seen, _ := c.history.getHistory()
			c.history.raiseMinGeneration(seen.clusterID, known.Generation)
			markers = known.Markers
		}
		if c.history.isSuperseded() {
			return errGenerationSuperseded
		}
		if err := c.checkLogMarkers(ctx, markers); err != nil {
			return err
		}
		confirmation.confirmedTerm.Store(term)
		return nil
	})
	if err != nil {
		return fmt.Errorf("no log node has confirmed that the meta nodes are current: %w", err)
	}
	return nil
}

// checkLogMarkers returns an error if the meta nodes lack one of markers, or the one that they lacked before.
func (c *etcdConnection) checkLogMarkers(ctx context.Context, markers []*metapb.HistoryMarker) error {
	if missing := c.confirmation.missingMarker.Load(); missing != nil {
		markers = append(markers, missing)
	}
	if len(markers) == 0 {
		return nil
	}
	stored, err := c.readRange(SkipConfirmation(ctx), HistoryMarkerPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	valuesByKey := map[string][]byte{}
	for _, pair := range stored.Kvs {
		valuesByKey[string(pair.Key)] = pair.Value
	}
	seen, _ := c.history.getHistory()
	for _, marker := range markers {
		if marker.Generation == seen.generation && !hasMarker(valuesByKey[HistoryMarkerPrefix+marker.LogNode], marker) {
			c.confirmation.missingMarker.Store(marker)
			return fmt.Errorf("log node %s has later metadata than the meta nodes; run `veclog status --meta-endpoints`", marker.LogNode)
		}
	}
	c.confirmation.missingMarker.Store(nil)
	return nil
}

// CheckRevisionIsComparable returns an error if the catalog may come from an old meta disk, which reuses the revisions of a log
// node's catalog. refusesOldDisk is the result of Store.RefusesOldDisk on that log node. If it is true, the next call to the meta
// nodes asks the log nodes again, because this one may have missed the last confirmation.
func (c *Catalog) CheckRevisionIsComparable(refusesOldDisk bool) error {
	if refusesOldDisk {
		c.store.etcd.resetConfirmation()
	}
	confirmation := c.store.etcd.confirmation
	// A node that has seen the revision regress ignores the old disk too, and keeps its earlier catalog.
	if refusesOldDisk && !c.store.GetHealth().RevisionRegressed || confirmation != nil && confirmation.missingMarker.Load() != nil {
		return errors.New("a log node has later metadata than the meta nodes from which this node reads its catalog")
	}
	return nil
}
