package gateway

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// recordFailedOutcome ignores a failure that the request itself caused.
func (s *service) recordFailedOutcome(method string, failure *apiError) {
	if policy := s.methods[method]; policy != nil && failure.isRetryable() {
		policy.outcomes.RecordFailure(time.Now(), failure.message)
	}
}

// reportOutcomes is a node.HealthReporter.
func (s *service) reportOutcomes(context.Context) *nodepb.NodeHealth {
	observed := &nodepb.NodeHealth{}
	for _, method := range health.ListMethods() {
		observed.Outcomes = append(observed.Outcomes, s.methods[method].outcomes.GetOutcomes(time.Now(), method))
	}
	return observed
}
