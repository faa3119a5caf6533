package sidesocket

import (
	"context"
	"sync"
	"time"
)

// fallbackDuration makes a lasting fault of the side sockets cost one stall, of about a second, in every five minutes.
const fallbackDuration = 5 * time.Minute

// Fallback moves all streams to one node from side sockets to plain gRPC after a stall, and back after fallbackDuration.
//
// On plain gRPC, the streams share the connection with its pings. A fault of the whole link, such as the loss of large packets,
// then reaches the failure detectors and the relay. That requires that all streams move: the small responses of one that stays on
// its own socket would make the link look healthy. The zero value uses side sockets.
type Fallback struct {
	// OnStart is nil, or is called whenever the streams move to plain gRPC.
	OnStart func()

	mutex   sync.Mutex
	current *period
}

// period is immutable. Its streams end with lifetime, and their owners open them again in the next period.
type period struct {
	usesSockets bool
	lifetime    context.Context
	cancel      context.CancelFunc
}

func newPeriod(usesSockets bool) *period {
	lifetime, cancel := context.WithCancel(context.Background())
	return &period{usesSockets, lifetime, cancel}
}

func (f *Fallback) getPeriod() *period {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil {
		f.current = newPeriod(true)
	}
	return f.current
}

// endPeriod changes to the other transport, unless ended has been replaced already.
func (f *Fallback) endPeriod(ended *period) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current != ended {
		return
	}
	next := newPeriod(!ended.usesSockets)
	f.current = next
	ended.cancel()
	if !next.usesSockets {
		time.AfterFunc(fallbackDuration, func() { f.endPeriod(next) })
		if f.OnStart != nil {
			f.OnStart()
		}
	}
}
