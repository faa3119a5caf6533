package querynode

import (
	"context"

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

// reloadSegments adds or removes the exact search's codes after the lists have stopped or started to serve. While
// other shards are reloading it asks to be called again, so that handoffs continue. It also does so after an
// error, and then resumes with the segments that it lacks.
func (l *shardLoader) reloadSegments(ctx context.Context) error {
	if l.omitsCodes == l.indexes.vectors.IsServing() && !l.isReloading {
		return nil
	}
	defer func() {
		if l.isReloading {
			l.shard.indexes.vectors.ServingChanged.Notify()
		}
	}()
	l.isReloading = true
	waitContext, cancel := context.WithTimeout(ctx, reloadWaitTimeout)
	defer cancel()
	if l.reloadSlots.Acquire(waitContext, 1) != nil {
		return ctx.Err()
	}
	defer l.reloadSlots.Release(1)

	if omitsCodes := l.indexes.vectors.IsServing(); omitsCodes != l.omitsCodes {
		// Views still map the cached files, whose codes a load would overwrite.
		if err := l.cache.RetainSegments(l.shard.id, manifest.Manifest{}); err != nil {
			return err
		}
		l.loader.ReleaseSegments()
		l.omitsCodes = omitsCodes
	}
	var installed manifest.Manifest
	l.shard.accessReplica(func(r *replica.Replica) {
		r.SetOmitsCodes(l.omitsCodes)
		installed = r.Manifest()
	})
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
