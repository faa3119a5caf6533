package admission

// pinnedLimitDivisor starts seals well before a refusal, so that they complete first.
const pinnedLimitDivisor = 2

// LogSize is the size of a part of the log in both resources that it takes: disk space and index memory.
type LogSize struct {
	Bytes, EntryCount int64
}

// GetPinnedLimit returns how much log may wait for seal intervals before the node requests seals itself.
func (l *Limits) GetPinnedLimit(walBytes, freeDiskBytes int64) LogSize {
	diskBytes := (walBytes + freeDiskBytes - l.DiskReserveBytes) / diskShareDivisor
	return LogSize{
		Bytes:      max(min(l.BacklogBytes, diskBytes)/pinnedLimitDivisor, 1),
		EntryCount: max(l.StoredEntryCount/pinnedLimitDivisor, 1),
	}
}

// NeedsShardSeal reports whether a shard's backlog must not wait for its seal interval. refusedSize is that of a record that it has refused, or 0.
func (l *Limits) NeedsShardSeal(backlogBytes, refusedSize int64) bool {
	return backlogBytes > l.ShardBacklogBytes/pinnedLimitDivisor || exceedsLimit(backlogBytes, refusedSize, l.ShardBacklogBytes)
}

// GetFraction returns the larger of the two fractions of limit that s takes.
func (s LogSize) GetFraction(limit LogSize) float64 {
	return max(float64(s.Bytes)/float64(limit.Bytes), float64(s.EntryCount)/float64(limit.EntryCount))
}
