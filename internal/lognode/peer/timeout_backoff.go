package peer

// A timeout replaces three connections, whose handshakes delay the next probes of a starved machine. If streams keep timing out
// just after the peer has answered, the peer is slow and not failed, so the timeout grows until it is fast again.
const (
	// A stream that times out after fewer than minStableResponseCount responses is unstable. Its peer has
	// completed a handshake, so it runs.
	minStableResponseCount  = 10
	maxTimeoutDoublingCount = 4
	// backoffResetIntervalCount probe intervals without a silence as long as the configured timeout restore that timeout.
	backoffResetIntervalCount = 30
)

const (
	replicasPerTimeoutFactor = 2000
	maxReplicaTimeoutFactor  = 4
)

// getMinTimeoutFactor extends the failure timeout on a node with thousands of replicas. A false timeout there starts so many
// elections that they delay the next probes, which time out in turn (journal/many-elections.md).
func getMinTimeoutFactor(replicaCount int) int {
	return min(max(replicaCount/replicasPerTimeoutFactor, 1), maxReplicaTimeoutFactor)
}

// timeoutBackoff scales the failure timeout of one link. The zero value leaves it unchanged.
type timeoutBackoff struct {
	unstableStreamCount int
	promptIntervalCount int
}

// getFactor is 1 after one unstable stream, which a failure just after a reconnection also causes.
func (b *timeoutBackoff) getFactor() int {
	return 1 << min(max(b.unstableStreamCount-1, 0), maxTimeoutDoublingCount)
}

// recordInterval notes a probe interval, and whether the silence so far exceeds the configured timeout.
func (b *timeoutBackoff) recordInterval(isLate bool) {
	if b.promptIntervalCount++; isLate {
		b.promptIntervalCount = 0
	} else if b.promptIntervalCount >= backoffResetIntervalCount {
		*b = timeoutBackoff{}
	}
}

func (b *timeoutBackoff) recordTimeout(responseCount int64) {
	if responseCount < minStableResponseCount {
		b.unstableStreamCount++
	}
}
