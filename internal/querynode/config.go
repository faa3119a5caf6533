package querynode

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/node"
)

// Config configures a query node.
type Config struct {
	ObjectStore        string
	GrowingMemoryLimit node.ByteSize
	MaxPendingReads    int
	MaxConcurrentScans int
	// SubscribeToFollowers takes this node's traffic off the log leaders. It is off because a follower learns
	// of a commit later. Turn it on, with --commit-notice-delay=0 on the log nodes, if a hot group saturates
	// its leader's network. See journal/log-message-costs.md.
	SubscribeToFollowers bool
}

// DefaultConfig returns the defaults. ObjectStore has none.
func DefaultConfig() Config {
	return Config{GrowingMemoryLimit: 768 << 20, MaxPendingReads: 4096, MaxConcurrentScans: 2}
}

// RegisterFlags adds a flag for each field, with the current value as its default.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ObjectStore, "object-store", c.ObjectStore, "URL of the object store that holds sealed segments")
	flags.Var(&c.GrowingMemoryLimit, "growing-memory-limit",
		"memory for growing rows, beyond which they are spilled to disk; capped at a quarter of --memory-limit")
	flags.BoolVar(&c.SubscribeToFollowers, "subscribe-to-followers", c.SubscribeToFollowers, "read the log from followers instead of leaders")
	flags.IntVar(&c.MaxPendingReads, "max-pending-reads", c.MaxPendingReads,
		"reads that may be waiting or running; further reads get a retryable error")
	flags.IntVar(&c.MaxConcurrentScans, "max-concurrent-scans", c.MaxConcurrentScans,
		"scans that run at once per collection; further searches queue and share a scan")
}

func (c *Config) validate() error {
	switch {
	case c.ObjectStore == "":
		return errors.New("--object-store is required")
	case c.GrowingMemoryLimit < 1<<20:
		return fmt.Errorf("--growing-memory-limit is %s, expected at least 1MiB", c.GrowingMemoryLimit)
	case c.MaxPendingReads < 1:
		return fmt.Errorf("--max-pending-reads is %d, expected at least 1", c.MaxPendingReads)
	case c.MaxConcurrentScans < 1:
		return fmt.Errorf("--max-concurrent-scans is %d, expected at least 1", c.MaxConcurrentScans)
	}
	return nil
}
