package fanout

import (
	"context"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/searchstream"
)

type callResult[Response queryResponse] struct {
	call     *replicaCall
	response Response
	err      error
}

// resultQueue passes the ended calls to the goroutine of their read. It never blocks a stream, which other reads share.
type resultQueue[Response queryResponse] struct {
	// isReady has a capacity of 1. It has an element if results has one, or is about to.
	isReady chan struct{}
	mutex   sync.Mutex
	results []callResult[Response]
}

func (q *resultQueue[Response]) addResult(result callResult[Response]) {
	q.mutex.Lock()
	q.results = append(q.results, result)
	q.mutex.Unlock()
	select {
	case q.isReady <- struct{}{}:
	default:
	}
}

func (q *resultQueue[Response]) takeResults() (results []callResult[Response]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results, q.results = q.results, nil
	return results
}

// startCall sets call.cancel, and adds exactly one result for call to f.results.
func (f *fanOut[Response]) startCall(ctx context.Context, call *replicaCall, selection *querypb.Selection) {
	callCount := &f.reader.loads.getLoad(call.nodeName).callCount
	callCount.Add(1)
	onEnd := func(response Response, err error) {
		callCount.Add(-1)
		f.results.addResult(callResult[Response]{call, response, err})
	}
	if f.query.StartInStream != nil && !call.isRepeat && call.nodeName != "" {
		connection, err := f.reader.Connect(call.nodeName)
		if starter, hasStream := connection.(searchstream.Starter); hasStream && err == nil {
			deadline, _ := ctx.Deadline()
			if call.cancel = f.query.StartInStream(starter, selection, deadline, onEnd); call.cancel != nil {
				return
			}
		}
	}
	callContext, cancel := context.WithCancel(ctx)
	call.cancel = cancel
	send := f.query.Send
	f.reader.goroutines.Go(func() {
		defer cancel()
		var response Response
		err := f.reader.Panics.Contain(func() (err error) {
			response, err = f.sendCall(callContext, call, send, selection)
			return err
		})
		onEnd(response, err)
	})
}

func (f *fanOut[Response]) sendCall(ctx context.Context, call *replicaCall, send SendFunc[Response], selection *querypb.Selection) (none Response, _ error) {
	if call.isRepeat {
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return none, err
		}
	}
	if call.nodeName == "" {
		return none, errNoReplica
	}
	connection, err := f.reader.Connect(call.nodeName)
	if err != nil {
		return none, err
	}
	return send(ctx, querypb.NewQueryClient(connection), selection)
}
