package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// hedgeDelay is the time after which an unanswered call is also sent through a relay.
const hedgeDelay = 500 * time.Millisecond

// CallNode runs an idempotent call with the node targetName. If that fails or is slow, it also runs it, concurrently, through a
// random live log node. It returns the error of the direct call unless one succeeds.
func CallNode(ctx context.Context, runtime *node.Runtime, targetName string, call func(context.Context, *grpc.ClientConn) error) error {
	connection, err := runtime.Connect(targetName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedge sync.WaitGroup
	var isRelayed bool
	directFailed := make(chan struct{})
	hedge.Go(func() {
		select {
		case <-ctx.Done():
			return
		case <-directFailed:
		case <-time.After(hedgeDelay):
		}
		if isRelayed = callThroughRelay(ctx, runtime, targetName, call) == nil; isRelayed {
			cancel()
		}
	})
	if err = call(ctx, connection); err == nil {
		cancel()
	} else {
		close(directFailed)
	}
	if hedge.Wait(); isRelayed {
		return nil
	}
	return err
}

func callThroughRelay(ctx context.Context, runtime *node.Runtime, targetName string, call func(context.Context, *grpc.ClientConn) error) error {
	state := runtime.Catalog.GetState()
	relayNames := slices.DeleteFunc(state.ListNodeNames(metapb.RoleLog), func(name string) bool { return !state.LiveNodes[name] })
	if len(relayNames) == 0 {
		return errors.New("no log node is live")
	}
	connection, err := Connect(runtime, relayNames[rand.IntN(len(relayNames))], targetName)
	if err != nil {
		return err
	}
	defer connection.Close()
	return call(ctx, connection)
}
