package diskcache

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/base/pagefault"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const scrubStepSize = 1 << 20

// For a long input, hash/crc32 is fastest with the IEEE polynomial. These checksums are not stored.
var checksumTable = crc32.IEEETable

// checkedRange is a range of a mapping, with the checksum of its correct content.
type checkedRange struct {
	data     []byte
	checksum uint32
}

func (r checkedRange) compareChecksum(actual uint32) error {
	if actual != r.checksum {
		return fmt.Errorf("the checksum of %d bytes is %08x, expected %08x", len(r.data), actual, r.checksum)
	}
	return nil
}

func (r checkedRange) verifyContent() error {
	return r.compareChecksum(crc32.Checksum(r.data, checksumTable))
}

// scrubTarget is the mapped content of one segment or spill file.
type scrubTarget struct {
	shardID shard.ID
	name    string
	ranges  []checkedRange

	// mutex is held during each read of ranges, and guards isReleased.
	mutex      sync.Mutex
	isReleased bool
}

// addScrubTarget makes ScrubMappings check target until the result is called, which then calls unmap.
func (c *Cache) addScrubTarget(target *scrubTarget, unmap func()) (release func()) {
	c.scrubTargets.Store(target, nil)
	return func() {
		c.scrubTargets.Delete(target)
		// The search that releases target must not wait for a scrub's disk read.
		go func() {
			target.mutex.Lock()
			defer target.mutex.Unlock()
			target.isReleased = true
			unmap()
		}()
	}
}

// ScrubMappings reads each mapped file once, through the mapping that searches use, and calls reportCorruption for
// each whose content has changed or is unreadable. It modifies no file, and returns early if ctx ends.
func (c *Cache) ScrubMappings(ctx context.Context, bytesPerSecond int64, reportCorruption func(shard.ID, error)) {
	var targets []*scrubTarget
	for target := range c.scrubTargets.Range {
		targets = append(targets, target.(*scrubTarget))
	}
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), scrubStepSize)
	for _, target := range targets {
		if err := target.verifyRanges(ctx, limiter); ctx.Err() != nil {
			return
		} else if err != nil {
			c.scrubTargets.Delete(target)
			reportCorruption(target.shardID, fmt.Errorf("%s: %w", target.name, err))
		}
	}
}

// verifyRanges returns nil if the target is released, or the limiter's wait is canceled, first.
func (t *scrubTarget) verifyRanges(ctx context.Context, limiter *rate.Limiter) error {
	for _, expected := range t.ranges {
		var checksum uint32
		for step := range slices.Chunk(expected.data, scrubStepSize) {
			if isCanceled := limiter.WaitN(ctx, len(step)) != nil; isCanceled {
				return nil
			}
			if isReleased, err := t.updateChecksum(&checksum, step); isReleased || err != nil {
				return err
			}
		}
		if err := expected.compareChecksum(checksum); err != nil {
			return err
		}
	}
	return nil
}

func (t *scrubTarget) updateChecksum(checksum *uint32, data []byte) (isReleased bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isReleased {
		return true, nil
	}
	vector.PrefetchMapping(data)
	return false, accessMapping(func() error {
		*checksum = crc32.Update(*checksum, checksumTable, data)
		return nil
	})
}

// accessMapping returns the result of access, or an error if that touches an unreadable page, as of a truncated file or a bad sector.
func accessMapping(access func() error) (err error) {
	if pagefault.Catch(func() { err = access() }) != nil {
		return errors.New("read mapped file: a page is unreadable")
	}
	return err
}

// checksumWriter computes the checksum of bytes before the disk can change them.
type checksumWriter struct {
	output   io.Writer
	size     int
	checksum uint32
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.size, w.checksum = w.size+len(data), crc32.Update(w.checksum, checksumTable, data)
	return w.output.Write(data)
}

// getRange describes the written bytes, which mapping starts with.
func (w *checksumWriter) getRange(mapping []byte) checkedRange {
	return checkedRange{mapping[:w.size], w.checksum}
}
