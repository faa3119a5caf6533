package lognode

import (
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

var errStopped = status.Error(codes.Unavailable, "the log node has stopped")

// logServer serves gateways, query nodes and flush nodes.
type logServer struct {
	logpb.UnimplementedLogServer
	node *logNode
}

// peerServer serves other log nodes.
type peerServer struct {
	peerpb.UnimplementedPeerServer
	node *logNode
}

func findFieldNumber(message proto.Message, name protoreflect.Name) protoreflect.FieldNumber {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// serveStream passes each request of a call to handle on a separate goroutine, and calls send after each
// wakeup. It returns when either fails, the client closes its side or the node stops. A nil wakeup never fires.
func serveStream[Request any](node *logNode, receive func() (Request, error), handle func(Request) error, wakeup wait.Signal, send func() error) error {
	receiveResult := make(chan error, 1)
	go func() {
		for {
			request, err := receive()
			if err == nil {
				err = handle(request)
			}
			if err != nil {
				receiveResult <- err
				return
			}
		}
	}()
	for {
		select {
		case <-wakeup:
			if err := send(); err != nil {
				return err
			}
		case err := <-receiveResult:
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		case <-node.ctx.Done():
			return errStopped
		}
	}
}
