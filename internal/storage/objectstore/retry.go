package objectstore

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// CommandRetryTimeout outlasts throttling and the restart of a server, because a command that fails must be run again.
	CommandRetryTimeout = 2 * time.Minute
	// nodeRetryTimeout is short, because a node repeats its operations without end, and must report a lasting failure.
	nodeRetryTimeout = 500 * time.Millisecond
)

// NewRetryPolicy returns the policy of every request to an object store.
func NewRetryPolicy(retryTimeout time.Duration, isPermanent func(error) bool) wait.RetryPolicy {
	return wait.RetryPolicy{Backoff: wait.Backoff{Initial: 20 * time.Millisecond, Max: 3 * time.Second}, RetryTimeout: retryTimeout, IsPermanent: isPermanent}
}
