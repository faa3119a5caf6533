package conditional

import (
	"context"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// keyLocks queues a gateway's writes that have conflicted on one key. Only one of them can succeed at a time, so
// n writes take n attempts instead of n*n/2. Correctness does not depend on it. Writes in flight bound its size.
type keyLocks struct {
	mutex sync.Mutex
	locks map[lockID]*keyLock
}

type lockID struct {
	shard   shard.ID
	keyHash uint64
}

type keyLock struct {
	// holder has an element while the lock is held. A channel serves its senders in order.
	holder chan struct{}
	// userCount includes the waiters. keyLocks.mutex guards it.
	userCount int
	// position is the highest committed position that a holder has seen. Only the holder accesses it.
	position uint64
}

// acquire returns a held lock and the function that releases it, or the error of ctx.
func (l *keyLocks) acquire(ctx context.Context, id lockID) (_ *keyLock, release func(), _ error) {
	lock := l.addUsers(id, 1)
	select {
	case lock.holder <- struct{}{}:
		return lock, func() {
			<-lock.holder
			l.addUsers(id, -1)
		}, nil
	case <-ctx.Done():
		l.addUsers(id, -1)
		return nil, nil, ctx.Err()
	}
}

func (l *keyLocks) addUsers(id lockID, count int) *keyLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lock := l.locks[id]
	if lock == nil {
		lock = &keyLock{holder: make(chan struct{}, 1)}
		l.locks[id] = lock
	}
	if lock.userCount += count; lock.userCount == 0 {
		delete(l.locks, id)
	}
	return lock
}
