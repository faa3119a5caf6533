package sidesocket

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// The gRPC connection's keepalive says nothing about a side socket, which a proxy, a firewall or a wrong MTU can stall on its own.
// The client therefore asks the server for its byte counts, on the gRPC call. The socket has stalled if one end has sent bytes for
// which the other waits in vain during stalledPollCount answered polls. Three cases are thus no stall:
//
//   - An idle socket, because no bytes are outstanding.
//   - A slow receiver, because it does not wait for bytes.
//   - A paused or unreachable node, because it answers no poll. The failure detectors of the gRPC connection handle that.
const (
	pollInterval     = 250 * time.Millisecond
	stalledPollCount = 4
)

// progress counts the bytes of one end of a socket, including the preface.
type progress struct {
	sentBytes, receivedBytes atomic.Uint64
	isReceiving              atomic.Bool
}

func (p *progress) getSnapshot() *nodepb.SideSocketProgress {
	return &nodepb.SideSocketProgress{SentBytes: p.sentBytes.Load(), ReceivedBytes: p.receivedBytes.Load(), IsReceiving: p.isReceiving.Load()}
}

type countingReader struct {
	reader   io.Reader
	progress *progress
}

func (r countingReader) Read(buffer []byte) (int, error) {
	r.progress.isReceiving.Store(true)
	size, err := r.reader.Read(buffer)
	r.progress.isReceiving.Store(false)
	r.progress.receivedBytes.Add(uint64(size))
	return size, err
}

// stallDetector judges one direction of a socket.
type stallDetector struct {
	receivedBytes uint64
	// waitCount is the number of consecutive polls in which the receiver has waited for sent bytes at receivedBytes.
	waitCount int
}

// recordPoll takes a state of the sender, and a later one of the receiver.
func (d *stallDetector) recordPoll(sender, receiver *nodepb.SideSocketProgress) (isStalled bool) {
	if !receiver.IsReceiving || receiver.ReceivedBytes >= sender.SentBytes {
		d.waitCount = 0
	} else if receiver.ReceivedBytes == d.receivedBytes {
		d.waitCount++
	} else {
		d.waitCount = 1
	}
	d.receivedBytes = receiver.ReceivedBytes
	return d.waitCount >= stalledPollCount
}

// waitForStall polls the server of call until the socket has stalled, or ctx ends. replies passes the server's messages.
func waitForStall(ctx context.Context, call grpc.ClientStream, replies <-chan *nodepb.SideSocketProgress, client *progress) (isStalled bool) {
	var outbound, inbound stallDetector
	for wait.Sleep(ctx, pollInterval) == nil {
		clientBefore := client.getSnapshot()
		if call.SendMsg(new(emptypb.Empty)) != nil {
			return false
		}
		select {
		case server := <-replies:
			if outbound.recordPoll(clientBefore, server) || inbound.recordPoll(server, client.getSnapshot()) {
				return true
			}
		case <-ctx.Done():
		}
	}
	return false
}

// answerPolls runs until the call ends. The caller must call stop before the call's handler returns, after which gRPC forbids sending.
func answerPolls(call grpc.ServerStream, server *progress) (stop func()) {
	var mutex sync.Mutex
	isStopped := false
	sendReply := func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if isStopped {
			return io.EOF
		}
		return call.SendMsg(server.getSnapshot())
	}
	go func() {
		for call.RecvMsg(new(emptypb.Empty)) == nil && sendReply() == nil {
		}
	}()
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
	}
}
