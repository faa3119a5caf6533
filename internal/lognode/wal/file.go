package wal

// maxPrefetchGap is the most unneeded bytes that are read to save one request.
const maxPrefetchGap = 16 << 10

// logFile is an open WAL file.
type logFile struct {
	File
	size int64
}

// Prefetch starts the disk reads for spans that the caller is about to read, so that they overlap. It replaces
// the kernel's read-ahead, which would load the other groups' entries, and queue megabytes ahead of an append.
// It stops at the first span in memory, because later ones are usually newer. See journal/wal-write-path.md.
func (l *Log) Prefetch(spanCount int, getSpan func(index int) Span) {
	var pending Span
	for index := range spanCount {
		span := getSpan(index)
		if _, isCached := l.cache.getBytes(span); isCached {
			break
		}
		if end := pending.Offset + pending.Size; span.File == pending.File && span.Offset >= end && span.Offset-end <= maxPrefetchGap {
			pending.Size = span.Offset + span.Size - pending.Offset
			continue
		}
		l.prefetchSpan(pending)
		pending = span
	}
	l.prefetchSpan(pending)
}

func (l *Log) prefetchSpan(span Span) {
	if span.Size == 0 {
		return
	}
	if file, exists := l.files.getFile(span.File); exists {
		file.Prefetch(int64(span.Offset), int64(span.Size))
	}
}
