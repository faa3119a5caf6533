package service

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/callstats"
)

func TestCanceledCallIsNoHealthProblem(t *testing.T) {
	class := requestClass{admission.NewPool(promauto.With(nil), "delete", 1<<20), DefaultTimeout, maxTimeout}
	method := newMethod(security.Write, class, func(context.Context, *veclogv1.DeleteRequest) (*veclogv1.WriteResponse, error) {
		return nil, apierror.New(codes.Unavailable, "no log leader acknowledged the write")
	})
	method.calls = callstats.NewTable(nil).GetMethod("Delete")
	ctx, _ := class.Pool.AttachReservation(t.Context())
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	for expectedCount, callCtx := range []context.Context{canceled, ctx} {
		_, err := method.Serve(callCtx, &veclogv1.DeleteRequest{})
		require.Equal(t, codes.Unavailable, apierror.Convert(err).Code)
		require.EqualValues(t, expectedCount, method.outcomes.GetOutcomes(time.Now(), "Delete").GetFailureCount())
	}
}
