package flushnode

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/internal/node"
)

const maxSealSize node.ByteSize = 1 << 30

// Config holds the settings of a flush node.
type Config struct {
	ObjectStore       string
	BufferLimit       node.ByteSize
	SealSize          node.ByteSize
	UploadConcurrency int
}

// DefaultConfig returns the defaults. ObjectStore has none.
func DefaultConfig() Config {
	return Config{BufferLimit: 512 << 20, SealSize: 64 << 20, UploadConcurrency: 64}
}

// RegisterFlags binds every field to a flag.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ObjectStore, "object-store", c.ObjectStore, "URL of the cluster's object store")
	flags.Var(&c.BufferLimit, "buffer-limit", "memory for write buffers, capped at a quarter of --memory-limit; at the limit the node stops reading the log")
	flags.Var(&c.SealSize, "seal-size", "size at which a shard's write buffer seals early, capped at a quarter of --buffer-limit")
	flags.IntVar(&c.UploadConcurrency, "upload-concurrency", c.UploadConcurrency, "maximum number of concurrent seal uploads")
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
	}
	return nil
}

// applyMemoryLimit leaves room for uploads in flight and for the garbage collector.
func (c *Config) applyMemoryLimit(memoryLimit node.ByteSize) {
	c.BufferLimit = min(c.BufferLimit, memoryLimit/4)
	c.SealSize = min(c.SealSize, c.BufferLimit/4)
}
