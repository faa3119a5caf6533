package service

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

const (
	// TraceparentKey is the HTTP header and the gRPC metadata key of W3C Trace Context.
	TraceparentKey = "traceparent"
	// Each method may log slowCallBurstCount calls at once, and then one every slowCallInterval.
	slowCallBurstCount = 10
	slowCallInterval   = time.Second
)

// traceparentPattern matches the version, trace ID, parent ID and flags. A later version may append further fields.
var traceparentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}`)

// slowCallLog decides which calls of one method are logged. Each method has its own, so that slow writes hide no slow search.
type slowCallLog struct {
	threshold time.Duration
	limiter   *rate.Limiter
	// suppressedCount is the number of slow calls since the latest one that was logged.
	suppressedCount atomic.Int64
}

// EnableSlowCallLog logs the calls that take longer than threshold. It must precede the first call.
func (s *Service) EnableSlowCallLog(threshold time.Duration) {
	for _, method := range s.Methods {
		method.slowCalls = &slowCallLog{threshold: threshold, limiter: rate.NewLimiter(rate.Every(slowCallInterval), slowCallBurstCount)}
	}
}

// logIfSlow takes a call that has ended with err. request may be nil.
//
// A log is kept longer and read more widely than the rows, and no erasure reaches it. The line therefore has no vector, key
// or filter text, and the code of an error without its message, which can quote those.
func (m *Method) logIfSlow(ctx context.Context, collectionName string, request any, duration time.Duration, err error) {
	if m.slowCalls == nil || duration <= m.slowCalls.threshold+getRequestedWait(request) {
		return
	} else if !m.slowCalls.limiter.Allow() {
		m.slowCalls.suppressedCount.Add(1)
		return
	}
	code := codes.OK
	if err != nil {
		code = apierror.Convert(err).Code
	}
	fields := []any{"method", m.name, "collection", fmt.Sprintf("%.128s", collectionName), "duration", duration, "code", code.String(), "suppressed_count", m.slowCalls.suppressedCount.Swap(0)}
	if keyID := security.GetGrant(ctx).KeyID; keyID != "" {
		fields = append(fields, "key_id", keyID)
	}
	if traceparent := traceparentPattern.FindString(cmp.Or(metadata.ValueFromIncomingContext(ctx, TraceparentKey)...)); traceparent != "" {
		fields = append(fields, TraceparentKey, traceparent)
	}
	fields = appendRequestShape(fields, request)
	if profile := fanout.GetTrace(ctx).BuildProfile(); profile != nil {
		encoded, _ := json.Marshal(profile) // Only a number that is not finite would fail.
		fields = append(fields, "profile", string(encoded))
	}
	m.logger.Warn("slow call", fields...)
}

// appendRequestShape appends the log fields for the properties of request that make a read costly.
func appendRequestShape(fields []any, request any) []any {
	if filtered, canFilter := request.(interface{ GetFilter() string }); canFilter {
		fields = append(fields, "has_filter", filtered.GetFilter() != "")
	}
	switch typed := request.(type) {
	case *veclogv1.SearchRequest:
		return append(fields, "top_k", cmp.Or(typed.GetTopK(), defaultTopK), "offset", typed.Offset, "exact", typed.Exact, "has_group_by", typed.GroupBy != "")
	case *veclogv1.BatchSearchRequest:
		return append(fields, "search_count", len(typed.Searches))
	default:
		return fields
	}
}
