package postings

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// The members of a large group get codes relative to its center, so that a search reads few of their vectors. Encoding needs the vectors, which a
// load from index files does not read, so it runs in the background. Meanwhile a search rescores every member that lacks a code.

const (
	// A smaller group than minCodedMemberCount is cheaper to rescore than to estimate.
	minCodedMemberCount = 20
	// A group is encoded again once minUncodedMemberCount members lack a code.
	minUncodedMemberCount = 4
	// A center is the mean of up to centerMemberCount members.
	centerMemberCount = 32
	// The codes of a large group save more reads for each byte. The smallest group therefore leaves maxReservedShare of the memory to larger ones.
	maxReservedShare = 0.1
	// maxRequestedGroupCount bounds the queue of the groups that searches have opened.
	maxRequestedGroupCount = 1024
)

// memberCodes is followed by a center, and by blocks with the codes of the first count members. Those never change.
type memberCodes struct {
	count     atomic.Int32
	byteCount int32
}

const memberCodesSize = int(unsafe.Sizeof(memberCodes{}))

// getCount may be called on nil codes.
func (c *memberCodes) getCount() int {
	if c == nil {
		return 0
	}
	return int(c.count.Load())
}

func (c *memberCodes) getCenter(coder *ivf.MemberCoder) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(c), memberCodesSize)), coder.CenterSize())
}

// getBlocks returns the blocks of the members [start, end). start is a multiple of ivf.BlockRowCount, or end is start+1.
func (c *memberCodes) getBlocks(coder *ivf.MemberCoder, start, end int) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(c)), c.byteCount)[getCodesSize(coder, start-start%ivf.BlockRowCount):getCodesSize(coder, end)]
}

func getCodesSize(coder *ivf.MemberCoder, memberCount int) int {
	return memberCodesSize + coder.CenterSize() + (memberCount+ivf.BlockRowCount-1)/ivf.BlockRowCount*coder.BlockSize()
}

func (s *storage) newCodes(center []byte, memberCount int) *memberCodes {
	start, size := s.groups.memory.allocate(getCodesSize(s.codeLayout, memberCount))
	codes := (*memberCodes)(start)
	codes.byteCount = int32(size)
	codes.count.Store(0)
	copy(codes.getCenter(s.codeLayout), center)
	return codes
}

func (s *storage) retireCodes(codes *memberCodes) {
	if codes != nil {
		s.groups.memory.retire(unsafe.Pointer(codes), int(codes.byteCount))
	}
}

// copyCodes returns the codes of those of the ascending indexes that have one, or nil.
func (s *storage) copyCodes(codes *memberCodes, indexes []int) *memberCodes {
	count, _ := slices.BinarySearch(indexes, codes.getCount())
	if count == 0 {
		return nil
	}
	coder := s.codeLayout
	copied, code := s.newCodes(codes.getCenter(coder), count), make([]byte, coder.CodeSize())
	for target, source := range indexes[:count] {
		coder.GetEntry(codes.getBlocks(coder, source, source+1), source%ivf.BlockRowCount, code)
		coder.PutEntry(copied.getBlocks(coder, target, target+1), target%ivf.BlockRowCount, code)
	}
	copied.count.Store(int32(count))
	return copied
}

// groupQueue has each group at most once, by its isQueued.
type groupQueue struct {
	mutex sync.Mutex
	ids   []groupID
}

func (q *groupQueue) add(id groupID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ids = append(q.ids, id)
}

func (q *groupQueue) takeAll() (ids []groupID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ids, q.ids = q.ids, nil
	return ids
}

func (t *memberTable) needsCodes() bool {
	count := len(t.getMembers())
	return count >= minCodedMemberCount && count-t.codes.Load().getCount() >= minUncodedMemberCount
}

func (s *storage) queueGroupIfNeeded(id groupID, table *memberTable) {
	if table.needsCodes() && s.groups.getGroup(id).isQueued.CompareAndSwap(false, true) {
		s.changedGroups.add(id)
	}
}

// requestCodes lets a group that a search has opened overtake the others. It never waits.
func (s *storage) requestCodes(id groupID) {
	select {
	case s.requestedGroups <- id:
	default:
	}
}

// GroupEncoder gives the members of large groups their codes. It is not safe for concurrent use, and lists have one at a time.
type GroupEncoder struct {
	storage *storage
	coder   *ivf.MemberCoder
	// remaining holds the member count and the ID of each group that the pass has yet to encode, in ascending order.
	remaining []uint64
	// rows holds the live ones of the members that are being encoded, and rowIndexes their indexes among those.
	rows          []replica.StoredRow
	rowIndexes    []int
	values        []float32
	center, codes []byte
	prefetchSink  byte
}

// NewGroupEncoder returns an encoder for the lists of all extensions.
func (l *Lists) NewGroupEncoder() *GroupEncoder {
	coder := l.codebook.NewMemberCoder()
	return &GroupEncoder{storage: l.storage, coder: coder, center: make([]byte, coder.CenterSize())}
}

// StartPass takes the groups that have changed, and reports whether there is any work. The caller must be within Lists.BeginSearch.
func (e *GroupEncoder) StartPass() (hasWork bool) {
	s := e.storage
	for _, id := range s.changedGroups.takeAll() {
		e.remaining = append(e.remaining, uint64(len(s.groups.getGroup(id).members.Load().getMembers()))<<32|uint64(id))
	}
	slices.Sort(e.remaining)
	return len(e.remaining)+len(s.requestedGroups) > 0
}

// RunStep encodes groups, the largest first, until it has read about rowCount vectors, and reports whether the pass is complete. The caller
// must have acquired the views after Lists.BeginSearch. It skips groups while the lists take about maxByteCount.
func (e *GroupEncoder) RunStep(views Views, rowCount int, maxByteCount int64) (isComplete bool) {
	s := e.storage
	for ; rowCount > 0; rowCount-- {
		var id groupID
		select {
		case id = <-s.requestedGroups:
		default:
			last := len(e.remaining) - 1
			if last < 0 {
				e.remaining = nil
				return true
			}
			id, e.remaining = groupID(e.remaining[last]), e.remaining[:last]
			s.groups.getGroup(id).isQueued.Store(false)
		}
		table := s.groups.getGroup(id).members.Load()
		reservedShare := maxReservedShare * minCodedMemberCount / float64(max(len(table.getMembers()), 1))
		if !table.needsCodes() || float64(s.getByteCount()) > (1-reservedShare)*float64(maxByteCount) {
			continue
		}
		// A read error has been reported to its shard, which will be loaded again.
		_ = replica.GuardReads(views.IterateViews, func() error { return e.encodeGroup(views, id, table) })
		rowCount -= len(e.rows)
		clear(e.rows)
	}
	return false
}

// encodeGroup encodes the members without a code, up to the first about which no view decides.
func (e *GroupEncoder) encodeGroup(views Views, id groupID, table *memberTable) error {
	previous, members := table.codes.Load(), table.getMembers()
	start := min(previous.getCount(), len(members))
	members, e.rows, e.rowIndexes = members[start:], e.rows[:0], e.rowIndexes[:0]
	if end := slices.IndexFunc(members, func(m member) bool { return !views.includes(m.row) }); end >= 0 {
		members = members[:end]
		e.storage.queueGroupIfNeeded(id, table)
	}
	codeSize := e.coder.CodeSize()
	e.codes = slices.Grow(e.codes[:0], len(members)*codeSize)[:len(members)*codeSize]
	for index, m := range members {
		if index%filterGroupSize == 0 {
			e.prefetchSink += views.prefetchRows(min(filterGroupSize, len(members)-index), func(offset int) reference { return members[index+offset].row })
		}
		if row, isLive := views.findLiveRow(m.row); isLive {
			e.rows, e.rowIndexes = append(e.rows, row), append(e.rowIndexes, index)
		} else {
			// A dead row gets a code that excludes nothing, because it may be live in the view of an older search.
			e.coder.EncodeMember(e.codes[index*codeSize:], nil)
		}
	}
	if previous != nil {
		copy(e.center, previous.getCenter(e.coder))
		e.coder.SetCenter(e.center)
	} else if len(e.rows) < minCodedMemberCount/2 {
		return nil
	}
	for first := 0; first < len(e.rows); first += centerMemberCount {
		rows := e.rows[first:min(first+centerMemberCount, len(e.rows))]
		if err := e.loadVectors(rows); err != nil {
			return err
		}
		if previous == nil && first == 0 {
			e.coder.EncodeCenter(e.center, len(rows), func(index int) []float32 { return e.decodeVector(rows[index]) })
			e.coder.SetCenter(e.center)
		}
		for offset, row := range rows {
			e.coder.EncodeMember(e.codes[e.rowIndexes[first+offset]*codeSize:], e.decodeVector(row))
		}
	}
	e.publishCodes(id, table.version, start)
	return nil
}

// loadVectors verifies up to centerMemberCount rows, whose cache misses overlap.
func (e *GroupEncoder) loadVectors(rows []replica.StoredRow) error {
	var stored [centerMemberCount][]byte
	for index, row := range rows {
		stored[index] = row.GetStoredVector()
	}
	e.prefetchSink += vector.PrefetchSlices(stored[:len(rows)])
	new(replica.RowVerifier).VerifyVectors(rows)
	for _, row := range rows {
		if err := row.GetView().GetCorruption(); err != nil {
			return err
		}
	}
	return nil
}

// decodeVector returns memory that is valid until the next call.
func (e *GroupEncoder) decodeVector(row replica.StoredRow) []float32 {
	return row.GetVectorType().Decode(row.GetStoredVector(), &e.values)
}

// publishCodes appends e.codes to those of the first start members, unless members have left since version.
func (e *GroupEncoder) publishCodes(id groupID, version uint16, start int) {
	s, coder := e.storage, e.coder
	defer s.groups.lockMembers(id).Unlock()
	table := s.groups.getGroup(id).members.Load()
	if table == nil || table.version != version || table.codes.Load().getCount() != start {
		return
	}
	previous, end := table.codes.Load(), start+len(e.codes)/coder.CodeSize()
	codes := previous
	if previous == nil || getCodesSize(coder, end) > int(previous.byteCount) {
		if codes = s.newCodes(e.center, end); previous != nil {
			copy(codes.getBlocks(coder, 0, start), previous.getBlocks(coder, 0, start))
		}
	}
	for index := start; index < end; index++ {
		coder.PutEntry(codes.getBlocks(coder, index, index+1), index%ivf.BlockRowCount, e.codes[(index-start)*coder.CodeSize():])
	}
	if codes.count.Store(int32(end)); codes != previous {
		table.codes.Store(codes)
		s.retireCodes(previous)
	}
}
