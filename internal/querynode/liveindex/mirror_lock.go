package liveindex

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const lockPollInterval = 100 * time.Millisecond

// mirrorLock lets the nodes that share shards do one kind of work in turn. Its holders are stored in the index's metadata.
// It is advisory: every user bounds its wait, and a holder that is not live excludes nobody (journal/index-availability.md).
type mirrorLock struct {
	collection *Collection
	getHolders func(*metapb.Index) *[]string
	// userCount counts the tasks that hold the lock or wait for it.
	userCount atomic.Int32
}

func (l *mirrorLock) addUsers(change int32) {
	l.userCount.Add(change)
	l.collection.changed.Notify()
}

// isHeld is always true on a node without a live mirror.
func (l *mirrorLock) isHeld() bool {
	c, metadata := l.collection, l.collection.metadata.Load()
	return metadata == nil || len(c.role.Load().LiveMirrors) == 0 || slices.Contains(*l.getHolders(metadata), c.NodeName)
}

// waitUntilHeld also returns after timeout, or when ctx ends or isHighPriority is true.
func (l *mirrorLock) waitUntilHeld(ctx context.Context, timeout time.Duration, isHighPriority func() bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil && !l.isHeld() && !isHighPriority() {
		wait.Sleep(ctx, lockPollInterval)
	}
}

// chooseHolders returns the holders of index after this node has acquired or released the lock, if it needs to and can.
func (l *mirrorLock) chooseHolders(index *metapb.Index) (_ []string, isChanged bool) {
	holders, name := *l.getHolders(index), l.collection.NodeName
	isHolder := func(name string) bool { return slices.Contains(holders, name) }
	switch isNeeded := l.userCount.Load() > 0; {
	case !isNeeded && isHolder(name):
		return slices.DeleteFunc(slices.Clone(holders), func(holder string) bool { return holder == name }), true
	case isNeeded && !isHolder(name):
		if mirrors := l.collection.role.Load().LiveMirrors; len(mirrors) > 0 && !slices.ContainsFunc(mirrors, isHolder) {
			return append(slices.Clip(holders), name), true
		}
	}
	return holders, false
}

// updateHolders contacts the meta nodes only if metadata needs a change.
func (l *mirrorLock) updateHolders(ctx context.Context, metadata *metapb.Index) {
	if _, isChanged := l.chooseHolders(metadata); isChanged {
		// After an error, the next check tries again.
		_ = l.collection.updateMetadata(ctx, metadata.Codebook.GetId(), func(index *metapb.Index) (isChanged bool) {
			*l.getHolders(index), isChanged = l.chooseHolders(index)
			return isChanged
		})
	}
}
