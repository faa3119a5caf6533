package querynode

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/training"
)

// The values of Config.SealSource.
const (
	sealSourceAuto     = "auto"
	sealSourceDownload = "download"
	sealSourceReencode = "reencode"
)

// Config configures a query node.
type Config struct {
	ObjectStore        string
	GrowingMemoryLimit node.ByteSize
	MaxPendingReads    int
	MaxConcurrentScans int
	// ScrubRate is in bytes per second.
	ScrubRate     node.ByteSize
	ScrubInterval time.Duration
	// SealSource selects where the bytes of a new seal or merge come from. Re-encoding the node's own rows saves most of
	// the bytes that it receives and takes about 40% less CPU than an S3 download, but about 25% more than a copy
	// from a local directory. "auto" therefore re-encodes except with a file:// store; choose "reencode"
	// if that directory is on a network file system. See journal/seal-source.md.
	SealSource string
	// MapLocalObjects maps the large segments of a file:// store on the node's own file system, instead
	// of copying them. See journal/disk-bandwidth.md.
	MapLocalObjects bool
	// IndexTrainingRowCount is the size of a collection at which its index is first trained.
	IndexTrainingRowCount int64
}

// DefaultConfig returns the defaults. ObjectStore has none.
func DefaultConfig() Config {
	return Config{SealSource: sealSourceAuto, MapLocalObjects: true, GrowingMemoryLimit: 640 << 20, MaxPendingReads: 4096, MaxConcurrentScans: 2,
		ScrubRate: 32 << 20, ScrubInterval: time.Minute, IndexTrainingRowCount: training.DefaultRowCount}
}

// RegisterFlags adds a flag for each field, with the current value as its default.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ObjectStore, "object-store", c.ObjectStore, "URL of the cluster's object store (required)")
	flags.Var(&c.GrowingMemoryLimit, "growing-memory-limit",
		"memory for growing rows, beyond which they are spilled to disk; capped at a quarter of --memory-limit")
	flags.StringVar(&c.SealSource, "seal-source", c.SealSource,
		"source of new seals and merges: download, reencode (from the node's own rows, verified by checksum), or auto (reencode unless the store is file://)")
	flags.BoolVar(&c.MapLocalObjects, "map-local-objects", c.MapLocalObjects,
		"map large segments in place, without a cache copy, if the object store is a directory on the same local file system")
	flags.Var(&c.ScrubRate, "scrub-rate", "bytes per second at which mapped files are verified in the background")
	flags.DurationVar(&c.ScrubInterval, "scrub-interval", c.ScrubInterval, "pause before each verification of all mapped files")
	flags.Int64Var(&c.IndexTrainingRowCount, "index-training-rows", c.IndexTrainingRowCount,
		"rows at which a collection's index is first trained; smaller collections are searched exactly")
	flags.IntVar(&c.MaxPendingReads, "max-pending-reads", c.MaxPendingReads,
		"reads that may be waiting or running; further reads get a retryable error")
	flags.IntVar(&c.MaxConcurrentScans, "max-concurrent-scans", c.MaxConcurrentScans,
		"most scans at once per collection and kind of search; searches queue and share a scan, which starts beside a running one only after "+scanOverlapDelay.String())
}

func (c *Config) validate() error {
	switch {
	case c.ObjectStore == "":
		return errors.New("--object-store is required")
	case c.GrowingMemoryLimit < 1<<20:
		return fmt.Errorf("--growing-memory-limit is %s, expected at least 1MiB", c.GrowingMemoryLimit)
	case c.SealSource != sealSourceAuto && c.SealSource != sealSourceDownload && c.SealSource != sealSourceReencode:
		return fmt.Errorf("--seal-source is %q, expected auto, download or reencode", c.SealSource)
	case c.ScrubRate < 1 || c.ScrubInterval <= 0:
		return fmt.Errorf("--scrub-rate is %s and --scrub-interval is %s, expected positive values", c.ScrubRate, c.ScrubInterval)
	case c.IndexTrainingRowCount < 1:
		return fmt.Errorf("--index-training-rows is %d, expected at least 1", c.IndexTrainingRowCount)
	case c.MaxPendingReads < 1:
		return fmt.Errorf("--max-pending-reads is %d, expected at least 1", c.MaxPendingReads)
	case c.MaxConcurrentScans < 1:
		return fmt.Errorf("--max-concurrent-scans is %d, expected at least 1", c.MaxConcurrentScans)
	}
	return nil
}

func (c *Config) shouldReencodeSegments() bool {
	return c.SealSource == sealSourceReencode || c.SealSource == sealSourceAuto && !c.isDirectoryStore()
}

func (c *Config) isDirectoryStore() bool { return strings.HasPrefix(c.ObjectStore, "file:") }
