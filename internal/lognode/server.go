package lognode

import (
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

var errStopped = status.Error(codes.Unavailable, "the log node has stopped")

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
