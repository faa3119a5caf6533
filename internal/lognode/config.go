package lognode

import (
	"cmp"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

// storedEntryMemoryBytes is the size of a stored Raft entry's index slot, with unused slice capacity.
const storedEntryMemoryBytes = 48

// Config holds the settings of a log node. RegisterFlags describes them.
type Config struct {
	WorkerCount       int
	FailureTimeout    time.Duration
	PeerGracePeriod   time.Duration
	CommitNoticeDelay time.Duration
	MaxBacklog        node.ByteSize
	MaxShardBacklog   node.ByteSize
	MaxQueued         node.ByteSize
	MaxRetryEntries   int64
	MaxStoredEntries  int64
	MaxQueryLag       time.Duration
	DiskReserve       node.ByteSize
	RetentionSize     node.ByteSize
	RetentionTime     time.Duration
	CacheSize         node.ByteSize
	FileSize          node.ByteSize
	// BufferedWrites and CommitInterval are off by default. The fields of wal.Config with the same names say what each
	// gains and when to turn it on, and journal/wal-write-path.md has the measurements.
	BufferedWrites bool
	CommitInterval time.Duration
	TrustsDisk     node.DiskTrust
	// FileSystem holds the WAL. Nil selects the operating system's.
	FileSystem wal.FileSystem

	// Only tests change the remaining settings.
	probesPerTimeout        int
	shutdownTransferTimeout time.Duration
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{
		WorkerCount:       min(max(runtime.GOMAXPROCS(0)/2, 1), 4),
		FailureTimeout:    400 * time.Millisecond,
		PeerGracePeriod:   3 * time.Second,
		CommitNoticeDelay: 20 * time.Millisecond,
		MaxBacklog:        16 << 30,
		MaxShardBacklog:   8 << 30,
		MaxQueryLag:       time.Second,
		RetentionSize:     1 << 30,
		RetentionTime:     10 * time.Second,

		probesPerTimeout:        4,
		shutdownTransferTimeout: 3 * time.Second,
	}
}

// RegisterFlags binds the settings to flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	c.TrustsDisk.RegisterFlag(flags)
	flags.IntVar(&c.WorkerCount, "workers", c.WorkerCount, "maximum number of goroutines that drive the Raft groups")
	flags.DurationVar(&c.FailureTimeout, "failure-timeout", c.FailureTimeout, "time without a probe response after which a log peer counts as failed")
	flags.DurationVar(&c.PeerGracePeriod, "peer-grace-period", c.PeerGracePeriod, "time for which a starting node waits for absent peers to confirm that its disk is current")
	flags.DurationVar(&c.CommitNoticeDelay, "commit-notice-delay", c.CommitNoticeDelay, "time for which a leader waits for another append to carry a commit to its followers")
	flags.Var(&c.MaxBacklog, "max-backlog", "unflushed bytes on this node at which writes are refused")
	flags.Var(&c.MaxShardBacklog, "max-shard-backlog", "unflushed bytes of one shard at which its writes are refused")
	flags.Var(&c.MaxQueued, "max-queued", "uncommitted bytes at which writes are refused (0: derived from the memory limit)")
	flags.Int64Var(&c.MaxRetryEntries, "max-retry-entries", c.MaxRetryEntries, "retry table entries at which writes are refused (0: derived from the memory limit)")
	flags.Int64Var(&c.MaxStoredEntries, "max-stored-entries", c.MaxStoredEntries, "stored Raft entries at which writes are refused (0: derived from the memory limit)")
	flags.DurationVar(&c.MaxQueryLag, "max-query-lag", c.MaxQueryLag, "lag of a shard's best query replica at which its writes are refused")
	flags.Var(&c.DiskReserve, "disk-reserve", "free disk space that inserts never use (0: 1 GiB, or a quarter of a smaller volume)")
	flags.Var(&c.RetentionSize, "retention-size", "maximum bytes of flushed log kept for lagging readers")
	flags.DurationVar(&c.RetentionTime, "retention-time", c.RetentionTime, "maximum time for which flushed log is kept for lagging readers")
	flags.Var(&c.CacheSize, "wal-cache-size", "bytes of recent log kept in memory (0: derived from the memory limit)")
	flags.BoolVar(&c.BufferedWrites, "wal-buffered-writes", c.BufferedWrites, "write the WAL through the page cache instead of with direct I/O")
	flags.DurationVar(&c.CommitInterval, "wal-commit-interval", c.CommitInterval, "minimum time between the starts of two WAL syncs")
	flags.Var(&c.FileSize, "wal-file-size", "size of one WAL file (0: the WAL's default)")
}

// resolve validates the settings and derives the unset ones from memoryLimit.
func (c *Config) resolve(memoryLimit node.ByteSize) error {
	if c.WorkerCount < 1 {
		return fmt.Errorf("workers is %d, expected at least 1", c.WorkerCount)
	}
	if c.FailureTimeout < group.TickInterval {
		return fmt.Errorf("failure-timeout is %s, expected at least %s", c.FailureTimeout, group.TickInterval)
	}
	if c.CommitInterval < 0 || c.CommitInterval > group.TickInterval/4 {
		return fmt.Errorf("wal-commit-interval is %s, expected 0 to %s", c.CommitInterval, group.TickInterval/4)
	}
	if c.MaxQueryLag <= 0 {
		return fmt.Errorf("max-query-lag is %s, expected a positive duration", c.MaxQueryLag)
	}
	if c.MaxStoredEntries == 0 {
		c.MaxStoredEntries = int64(memoryLimit) / 4 / storedEntryMemoryBytes
	}
	if c.MaxQueued == 0 {
		c.MaxQueued = min(memoryLimit/16, 128<<20)
	}
	if c.CacheSize == 0 {
		c.CacheSize = min(memoryLimit/8, 192<<20)
	}
	if c.MaxRetryEntries == 0 {
		c.MaxRetryEntries = int64(memoryLimit) / 4 / retrytable.EntryMemoryBytes
	}
	return nil
}

func (c *Config) buildAdmissionLimits(diskCapacityBytes int64) admission.Limits {
	return admission.Limits{
		BacklogBytes:      int64(c.MaxBacklog),
		ShardBacklogBytes: int64(c.MaxShardBacklog),
		QueuedBytes:       int64(c.MaxQueued),
		DiskReserveBytes:  cmp.Or(int64(c.DiskReserve), min(diskCapacityBytes/4, 1<<30)),
		StoredEntryCount:  c.MaxStoredEntries,
		RetryEntryCount:   c.MaxRetryEntries,
		QueryLag:          c.MaxQueryLag,
	}
}
