package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// timeline holds the running maximum of the positions that responses returned, in time order.
type timeline struct {
	times  []time.Duration
	maxima []positions
}

func (t timeline) addPositions(end time.Duration, returned positions) timeline {
	if len(t.maxima) > 0 {
		returned.merge(t.maxima[len(t.maxima)-1])
	}
	return timeline{append(t.times, end), append(t.maxima, returned)}
}

func (t timeline) getPositionsBefore(limit time.Duration) positions {
	if count := sort.Search(len(t.times), func(i int) bool { return t.times[i] >= limit }); count > 0 {
		return t.maxima[count-1]
	}
	return positions{}
}

// orderingChecker compares each call's positions with those of the calls that ended before it began.
type orderingChecker struct {
	*checker
	observed, acknowledged, flushed timeline
	sessions, gateways              map[string]timeline
	firstAttempts                   map[int]time.Duration    // by write version
	firstFilterDeletes              map[string]time.Duration // by request ID
}

func (c *checker) checkOrdering() {
	o := orderingChecker{
		checker: c, sessions: map[string]timeline{}, gateways: map[string]timeline{}, firstAttempts: map[int]time.Duration{},
		firstFilterDeletes: map[string]time.Duration{},
	}
	for _, current := range slices.SortedFunc(slices.Values(c.calls), func(a, b *call) int { return cmp.Compare(a.End, b.End) }) {
		switch operation := current.Request.Operation; {
		case operation.isWrite():
			o.checkWrite(current)
		case operation == DeleteMatches:
			// A resend deletes nothing if a failed attempt has in fact finished, so the call begins with its first attempt.
			if _, isResend := o.firstFilterDeletes[current.Request.RequestID]; !isResend {
				o.firstFilterDeletes[current.Request.RequestID] = current.Start
			}
			current.earlierPositions = o.observed.getPositionsBefore(o.firstFilterDeletes[current.Request.RequestID])
			o.acknowledged = o.acknowledged.addPositions(current.End, current.positions)
		case current.Response.Failure != nil || slices.Contains([]Operation{CreateIndex, DropIndex, SetAlias, ResolveAlias, Drop}, operation):
		case operation == ReadCopy:
			o.requirePositions(RuleCopy, current, o.acknowledged.getPositionsBefore(current.Start))
		case operation == Flush:
			o.requirePositions(RuleFlush, current, o.acknowledged.getPositionsBefore(current.Start))
			o.flushed = o.flushed.addPositions(current.End, current.positions)
		case operation == ListShards:
			o.requirePositions(RuleFlush, current, o.flushed.getPositionsBefore(current.Start))
			o.flushed = o.flushed.addPositions(current.End, current.positions)
		case operation == ReadBucket:
			o.requirePositions(RuleFlush, current, o.flushed.getPositionsBefore(current.Start))
		default:
			o.checkRead(current)
		}
		o.observed = o.observed.addPositions(current.End, current.positions)
		if current.Session != "" {
			o.sessions[current.Session] = o.sessions[current.Session].addPositions(current.End, current.positions)
		}
	}
}

func (o *orderingChecker) checkWrite(write *call) {
	if _, isResend := o.firstAttempts[write.Request.Version]; !isResend {
		o.firstAttempts[write.Request.Version] = write.Start
	}
	earlier := o.observed.getPositionsBefore(o.firstAttempts[write.Request.Version])
	write.earlierPositions = earlier
	for index, position := range write.getRowPositions() {
		if shard := getShard(write.Request.Keys[index]); position != 0 && position <= earlier[shard] {
			o.report(RuleWriteOrder, write, "row %d has position %d, but shard %d had reached %d", index, position, shard, earlier[shard])
		}
	}
	o.acknowledged = o.acknowledged.addPositions(write.End, write.positions)
}

func (o *orderingChecker) checkRead(read *call) {
	for _, token := range read.Request.Tokens {
		o.requirePositions(RuleToken, read, o.decodeToken(read, token))
	}
	if read.Request.IsStrong {
		o.requirePositions(RuleStrong, read, o.acknowledged.getPositionsBefore(read.Start))
	}
	o.requirePositions(RuleStaleness, read, o.acknowledged.getPositionsBefore(read.Start-maxStaleness))
	o.requirePositions(RuleSession, read, o.sessions[read.Session].getPositionsBefore(read.Start))
	if read.Gateway != "" {
		o.requirePositions(RuleMonotonicRead, read, o.gateways[read.Gateway].getPositionsBefore(read.Start))
		o.gateways[read.Gateway] = o.gateways[read.Gateway].addPositions(read.End, read.positions)
	}
}

func (o *orderingChecker) requirePositions(rule Rule, current *call, required positions) {
	current.requiredPositions.merge(required)
	for shard, position := range current.positions {
		if position < required[shard] && current.coversShard(shard) {
			o.report(rule, current, "shard %d is at position %d, expected at least %d", shard, position, required[shard])
			return
		}
	}
}

func (c *call) coversShard(shard int) bool {
	switch request := &c.Request; request.Operation {
	case Scan:
		return slices.ContainsFunc(c.Response.Rows, func(row Row) bool { return getShard(row.Key) == shard })
	case Get:
		return slices.ContainsFunc(request.Keys, func(key string) bool { return getShard(key) == shard })
	case ReadFeed:
		return false
	case Export, ReadBucket, ReadCopy:
		return shard == request.Shard
	default:
		return true
	}
}
