package diskcache

import "golang.org/x/sys/unix"

// A search reads a few scattered rows of a segment. By default the kernel reads up to megabytes around each row
// that is not in memory, and evicts as much (journal/scale-out.md, journal/vectors-on-disk.md).

// minRandomAccessSize exempts the many small segments with codes, which hold few of the bytes.
const minRandomAccessSize = 16 << 20

// disableReadahead makes a page fault in content, the start of a mapping, read one page. That splits the
// mapping, so it counts as a further one until the result is called.
func (c *Cache) disableReadahead(content []byte) (release func()) {
	if len(content) < minRandomAccessSize || c.mappingCount.Load() >= c.maxMappingCount/2 || unix.Madvise(content, unix.MADV_RANDOM) != nil {
		return func() {}
	}
	c.mappingCount.Add(1)
	return func() { c.mappingCount.Add(-1) }
}

// adviseAccess leaves readahead only to the codes, which searches scan. Without them, codes has the checksums of the vectors,
// and is a mapping of its own or follows content. No mapping is then split, so small segments need no exemption.
func (l *segmentLoad) adviseAccess(content, codes []byte) (release func()) {
	if !l.space.OmitsCodes {
		return l.disableReadahead(content)
	}
	for _, data := range [][]byte{content, codes} {
		_ = unix.Madvise(data[:cap(data)], unix.MADV_RANDOM) // A failure costs only time.
	}
	return func() {}
}
