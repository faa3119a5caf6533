package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// getSpace returns the space for the segments and chunks that the loader creates.
func (l *shardLoader) getSpace() vector.Space {
	space := l.shard.space
	space.OmitsCodes = l.omitsCodes
	return space
}

// observeIndex takes the collection's index, or nil. The exact search's codes are omitted whenever there is a trained
// index, even while the node has no lists. That depends only on the catalog, so neither a start, a stop nor an eviction causes a reload.
func (l *shardLoader) observeIndex(index *metapb.Index) {
	if shouldOmit := index.GetCodebook() != nil; l.shouldOmitCodes.Swap(shouldOmit) != shouldOmit {
		l.reloadNeeded.Notify()
	}
}

// reloadSegments adds or removes the exact search's codes, from the cached files. While other shards are reloading it asks
// to be called again, so that handoffs continue. It also does so after an error, and then resumes with the segments that it lacks.
func (l *shardLoader) reloadSegments(ctx context.Context) error {
	if l.omitsCodes == l.shouldOmitCodes.Load() && !l.isReloading {
		return nil
	}
	defer func() {
		if l.isReloading {
			l.reloadNeeded.Notify()
		}
	}()
	l.isReloading = true
	waitContext, cancel := context.WithTimeout(ctx, reloadWaitTimeout)
	defer cancel()
	if l.reloadSlots.Acquire(waitContext, 1) != nil {
		return ctx.Err()
	}
	defer l.reloadSlots.Release(1)

	var installed manifest.Manifest
	l.shard.accessReplica(func(r *replica.Replica) { installed = r.Manifest() })
	if omitsCodes := l.shouldOmitCodes.Load(); omitsCodes != l.omitsCodes {
		if err := l.cache.RemoveCodes(ctx, l.shard.id, installed); err != nil {
			return err
		}
		l.loader.ReleaseSegments()
		l.omitsCodes = omitsCodes
	}
	l.shard.accessReplica(func(r *replica.Replica) { r.SetOmitsCodes(l.omitsCodes) })
	segments, err := l.loader.LoadSegments(ctx, installed)
	if err != nil {
		return err
	}
	// Holding the previous view moves the release of its segments out of the critical section.
	previous, _ := l.shard.acquireReplicaView()
	defer previous.Release()
	l.shard.accessReplica(func(r *replica.Replica) { r.ReplaceSegments(segments) })
	l.isReloading = false
	l.shard.loadError.Store(nil)
	return nil
}
