package flushnode

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/training"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
)

const maxSealSize node.ByteSize = 1 << 30

// Config holds the settings of a flush node.
type Config struct {
	ObjectStore           string
	BufferLimit           node.ByteSize
	SealSize              node.ByteSize
	UploadConcurrency     int
	TargetSegmentCount    int
	CompactionConcurrency int
	KeyCacheSize          node.ByteSize
	PurgeDelay            time.Duration
	GarbageGracePeriod    time.Duration
	FinalSealTimeout      time.Duration
	IndexTrainingRowCount int64
}

// DefaultConfig returns the defaults. ObjectStore has none.
func DefaultConfig() Config {
	return Config{
		BufferLimit: 512 << 20, SealSize: 64 << 20, UploadConcurrency: 64, FinalSealTimeout: 2 * time.Second,
		TargetSegmentCount: shardowner.DefaultTargetSegmentCount, CompactionConcurrency: shardowner.DefaultJobPermitCount,
		KeyCacheSize: 4 << 30, PurgeDelay: 24 * time.Hour, GarbageGracePeriod: time.Minute, IndexTrainingRowCount: training.DefaultRowCount,
	}
}

// RegisterFlags binds every field to a flag.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ObjectStore, "object-store", c.ObjectStore, "URL of the cluster's object store (required)")
	flags.Var(&c.BufferLimit, "buffer-limit", "memory for write buffers, capped at a quarter of --memory-limit; at the limit the node stops reading the log")
	flags.Var(&c.SealSize, "seal-size", "size at which a shard's write buffer seals early, capped at a quarter of --buffer-limit")
	flags.IntVar(&c.UploadConcurrency, "upload-concurrency", c.UploadConcurrency, "maximum number of concurrent seal uploads")
	flags.DurationVar(&c.FinalSealTimeout, "handover-timeout", c.FinalSealTimeout, "time limit for sealing the buffers after SIGTERM; the next owners replay the rest from the log")
	flags.IntVar(&c.TargetSegmentCount, "target-segment-count", c.TargetSegmentCount, "number of segments in a small shard above which some are merged; a large shard keeps one per 64 MiB, up to 104; most shards start up to a quarter earlier")
	flags.IntVar(&c.CompactionConcurrency, "compaction-concurrency", c.CompactionConcurrency, "maximum number of concurrent small compaction jobs; as many large ones, and one urgent one, run beside them")
	flags.Var(&c.KeyCacheSize, "key-cache-size", "space in the data directory for the keys of segments, which compaction otherwise reads from the object store")
	flags.DurationVar(&c.PurgeDelay, "purge-delay", c.PurgeDelay, "time from the seal of a write to the rewrite of the segment that holds the row that it deletes or replaces")
	flags.DurationVar(&c.GarbageGracePeriod, "gc-grace-period", c.GarbageGracePeriod, "minimum time for which a replaced segment stays in the object store")
	flags.Int64Var(&c.IndexTrainingRowCount, "index-training-rows", c.IndexTrainingRowCount, "sealed rows at which a collection's index is first trained while no query node serves it")
}

func (c *Config) validate() error {
	switch {
	case c.ObjectStore == "":
		return errors.New("--object-store is required")
	case c.BufferLimit < 1<<10:
		return fmt.Errorf("--buffer-limit is %s, expected at least 1 KiB", c.BufferLimit)
	case c.SealSize < 1 || c.SealSize > maxSealSize:
		return fmt.Errorf("--seal-size is %s, expected 1 B to %s", c.SealSize, maxSealSize)
	case c.UploadConcurrency < 1:
		return fmt.Errorf("--upload-concurrency is %d, expected at least 1", c.UploadConcurrency)
	case c.TargetSegmentCount < 1:
		return fmt.Errorf("--target-segment-count is %d, expected at least 1", c.TargetSegmentCount)
	case c.CompactionConcurrency < 1:
		return fmt.Errorf("--compaction-concurrency is %d, expected at least 1", c.CompactionConcurrency)
	case c.IndexTrainingRowCount < 1:
		return fmt.Errorf("--index-training-rows is %d, expected at least 1", c.IndexTrainingRowCount)
	case c.PurgeDelay <= 0:
		return fmt.Errorf("--purge-delay is %s, expected a positive duration", c.PurgeDelay)
	case c.GarbageGracePeriod < 0:
		return fmt.Errorf("--gc-grace-period is %s, expected at least 0s", c.GarbageGracePeriod)
	}
	return nil
}

// applyMemoryLimit leaves room for uploads in flight and for the garbage collector.
func (c *Config) applyMemoryLimit(memoryLimit node.ByteSize) {
	c.BufferLimit = min(c.BufferLimit, memoryLimit/4)
	c.SealSize = min(c.SealSize, c.BufferLimit/4)
}

// buildCompactionConfig gives the key tables of all concurrent jobs at most an eighth of memoryLimit.
func (c *Config) buildCompactionConfig(memoryLimit node.ByteSize, dataDirectory string) shardowner.CompactionConfig {
	permitCount := c.CompactionConcurrency
	return shardowner.CompactionConfig{
		TargetSegmentCount: c.TargetSegmentCount, PurgeDelay: c.PurgeDelay, KeyDisk: newKeyDisk(dataDirectory, int64(c.KeyCacheSize)),
		MemoryLimit:     min(shardowner.DefaultCompactionMemory, int64(memoryLimit)/8/int64(2*permitCount+1)),
		SmallJobPermits: shardowner.NewPermits(permitCount), LargeJobPermits: shardowner.NewPermits(permitCount),
		UrgentJobPermits: shardowner.NewPermits(1),
	}
}

// getIdleCollectionInterval returns how often the node looks for objects that were uploaded late.
func (c *Config) getIdleCollectionInterval() time.Duration {
	return min(max(c.PurgeDelay, time.Second), time.Hour)
}
