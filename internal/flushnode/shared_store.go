package flushnode

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// startProbeTimeout bounds the delay of a start by peers that do not answer, and by the removal of the probe.
const startProbeTimeout = 5 * time.Second

// checkStoreIsShared refuses a copy of the cluster's store. The node would commit segments that only the copy has, a flush would
// succeed, and the log would then discard their rows.
//
// The running flush nodes decide, because they hold the committed segments. Without one, the query nodes do. Without either, the
// node's store is the only one in use, as after a move of the whole cluster.
func (n *flushNode) checkStoreIsShared(ctx context.Context, roles ...string) error {
	for _, role := range roles {
		sharingNames, otherNames, err := n.probeStores(ctx, role)
		switch {
		case objectstore.IsFull(err): // Only a running flush node can free a full store.
			return nil
		case err != nil || len(sharingNames) > 0:
			n.isStoreShared = err == nil
			return err
		case len(otherNames) > 0:
			return fmt.Errorf("%w: %s cannot find an object that this node has written, so one of the stores is a copy; "+
				"all nodes must share one object store, so stop all flush and query nodes before you move it", bucket.ErrUnusable, strings.Join(otherNames, ", "))
		}
	}
	return nil
}

// recheckStoreIsShared follows the registration and precedes the first shard. Of two flush nodes that start together, neither may
// have been live for the other's first check, but the later one finds the earlier one now.
func (n *flushNode) recheckStoreIsShared(ctx context.Context) error {
	if n.isStoreShared {
		return nil
	}
	if err := n.runtime.Registration.WaitUntilStored(ctx); err != nil {
		return err
	}
	return n.retryOperation(ctx, "claim_bucket", "", func(ctx context.Context) error {
		if _, err := n.runtime.Catalog.Sync(ctx); err != nil {
			return err
		}
		return n.checkStoreIsShared(ctx, metapb.RoleFlush)
	})
}

// probeStores returns the other live nodes of role that have found a new object, and those that have not. It omits those without an answer.
func (n *flushNode) probeStores(ctx context.Context, role string) (sharingNames, otherNames []string, _ error) {
	state := n.runtime.Catalog.GetState()
	names := slices.DeleteFunc(state.ListNodeNames(role), func(name string) bool { return name == n.runtime.Name || !state.LiveNodes[name] })
	if len(names) == 0 {
		return nil, nil, nil
	}
	id, err := bucket.CreateStartProbe(ctx, n.environment.Store)
	if err != nil {
		return nil, nil, err
	}
	defer n.deleteStartProbe(ctx, id)
	callContext, cancel := context.WithTimeout(ctx, startProbeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() {
			isFound, err := n.findStartProbe(callContext, name, id)
			mutex.Lock()
			defer mutex.Unlock()
			if isFound {
				sharingNames = append(sharingNames, name)
				cancel()
			} else if err == nil {
				otherNames = append(otherNames, name)
			}
		})
	}
	calls.Wait()
	slices.Sort(otherNames)
	return sharingNames, otherNames, ctx.Err()
}

func (n *flushNode) findStartProbe(ctx context.Context, nodeName, id string) (isFound bool, _ error) {
	connection, err := n.runtime.Connect(nodeName)
	if err != nil {
		return false, err
	}
	response, err := nodepb.NewMonitorClient(connection).FindStartProbe(ctx, &nodepb.FindStartProbeRequest{Id: id})
	return response.GetIsFound(), err
}

func (n *flushNode) deleteStartProbe(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), startProbeTimeout)
	defer cancel()
	if err := bucket.DeleteStartProbe(ctx, n.environment.Store, id); err != nil {
		n.runtime.Logger.Warn("a start probe stays in the object store", "id", id, "error", err)
	}
}
