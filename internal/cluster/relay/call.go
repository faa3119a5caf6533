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
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// pingTimeout is the time after which an unanswered call causes a ping, and after which that counts as failed.
const pingTimeout = 200 * time.Millisecond

// CallNode runs an idempotent call with the node targetName. If that node is live but answers no ping, it also runs the call,
// concurrently, through a random live log node. It returns the error of the direct call unless one succeeds.
func CallNode(ctx context.Context, runtime *node.Runtime, targetName string, call func(context.Context, grpc.ClientConnInterface) error) error {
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
		case <-time.After(pingTimeout):
		}
		pingContext, cancelPing := context.WithTimeout(ctx, pingTimeout)
		defer cancelPing()
		if !runtime.Catalog.GetState().LiveNodes[targetName] || rpc.PingNode(pingContext, connection) {
			return
		}
		// This limits the rate of tunnels to a node that has exited.
		if <-pingContext.Done(); ctx.Err() != nil {
			return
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

func callThroughRelay(ctx context.Context, runtime *node.Runtime, targetName string, call func(context.Context, grpc.ClientConnInterface) error) error {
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
