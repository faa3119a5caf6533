package service

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// headConfirmationTimeout is the time after which the meta nodes are asked instead of a log group.
const headConfirmationTimeout = 500 * time.Millisecond

// serveWithCurrentSchema calls serve, and makes its INVALID_ARGUMENT retryable unless the cached collection that request names is
// proven to have no successor, for whose schema the request could be valid. Cluster.SyncName explains why a head proves that.
func serveWithCurrentSchema[Result any](ctx context.Context, cluster *backend.Cluster, request decode.Request, serve func() (Result, error)) (Result, error) {
	name := GetCollectionName(request)
	cached := cluster.Collections.FindCached(name)
	pinned, canPin := request.(interface{ GetExpectedId() string })
	// An unknown name is resolved by the meta nodes, and an alias under a lease.
	isTargetCertain := cached == nil || cached.Schema.Name != name || canPin && pinned.GetExpectedId() != ""
	result, err := serve()
	if err == nil || isTargetCertain || apierror.Convert(err).Code != codes.InvalidArgument {
		return result, err
	}
	headCtx, cancel := context.WithTimeout(ctx, headConfirmationTimeout)
	defer cancel()
	if _, headErr := cluster.ReadHeads(headCtx, cached, cached.AllShards[:1]); headErr == nil {
		return result, err
	}
	state, syncErr := cluster.SyncName(ctx, name)
	switch {
	case syncErr != nil:
		err = apierror.New(codes.Unavailable, "%v, unless collection %q was created again: %v", err, name, syncErr)
	case state.ResolveName(name).GetId() != cached.Schema.Id:
		err = apierror.NewCollectionReplaced(name)
	}
	return result, apierror.RefuseAllRows(err, countWrittenRows(request))
}

// confirmSchemaErrors applies serveWithCurrentSchema to every call of method.
func confirmSchemaErrors(cluster *backend.Cluster, method *Method) {
	handle := method.handle
	method.handle = func(ctx context.Context, request decode.Request) (Response, error) {
		return serveWithCurrentSchema(ctx, cluster, request, func() (Response, error) { return handle(ctx, request) })
	}
}
