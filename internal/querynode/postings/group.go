package postings

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// A group is rows of one list that are near-duplicates. A scan reads one entry for all of them: the code of one member, the
// representative, with a radius by which its estimate is lowered. The other members have no entry (journal/index-groups.md).
//
// Invariant: every row is in the list that ivf.Encoder.EncodeRow gives it, either as an entry or as a member of a group whose first entry
// is there, and a member keeps a hash of the entry that it would have had. A search computes that list and entry for its own vector, and
// rescores every entry that equals it and every member with its hash. No estimate takes part, so a row's own vector finds the row
// in a group of any size, radius or history. Comparing the query with the representatives would not suffice:
//
//  1. Row A has an entry. B and C join it, from opposite sides.
//  2. A is deleted, and a sweep makes B the representative.
//  3. C is too far from B to be its near-duplicate, so a search for C's vector would not open the group.

const (
	// maxMemberCount bounds the work of opening, encoding or copying one group. Further near-duplicates form another.
	maxMemberCount = 1024
	// groupChunkLength groups are allocated together.
	groupChunkLength = 512
	groupMutexCount  = 256
)

// groupID is an index of a groupTable.
type groupID uint32

// group is outside the Go heap, as is all that it points to.
type group struct {
	// members is nil while the ID is free. It is replaced when it is full, and when it loses members.
	members atomic.Pointer[memberTable]
	// first and second hold the location of each entry. second may be noLocation.
	first, second atomic.Uint64
	// radius is the ivf.GroupRadius of the greatest separation that a member has had from the representative.
	radius atomic.Uint32
	// isOrphan is set if the entries have the code of a row that has left the group, until a sweep has replaced them. The mutex of the first list guards it.
	isOrphan bool
	// isQueued is set while the group waits for a GroupEncoder.
	isQueued atomic.Bool
}

func (g *group) getRadius() ivf.GroupRadius { return ivf.GroupRadius(g.radius.Load()) }

// getEntryRadius returns the radius by which a scan lowers the estimates of the group's entries.
func (g *group) getEntryRadius() ivf.GroupRadius {
	return g.getRadius().ScaleToMemberCount(len(g.members.Load().getMembers()))
}

// member is a row of a group. Its fields never change.
type member struct {
	row reference
	// entryHash is that of the scanned part of the row's own entry, and factor the start of that entry, which the gates of extensions read.
	entryHash uint32
	factor    [4]byte
}

// memberTable is followed by capacity members. The first is the representative, unless the group is an orphan.
// Readers load count, and the members below it never change.
type memberTable struct {
	count    atomic.Int32
	capacity uint16
	// version changes when members leave.
	version uint16
	// codes is nil, or holds the codes of the first members.
	codes atomic.Pointer[memberCodes]
}

const (
	memberSize      = int(unsafe.Sizeof(member{}))
	memberTableSize = int(unsafe.Sizeof(memberTable{}))
)

// getMembers may be called on a nil table.
func (t *memberTable) getMembers() []member {
	if t == nil {
		return nil
	}
	return unsafe.Slice((*member)(unsafe.Add(unsafe.Pointer(t), memberTableSize)), t.capacity)[:t.count.Load()]
}

func (t *memberTable) getByteCount() int { return memberTableSize + int(t.capacity)*memberSize }

// appendMember needs free capacity.
func (t *memberTable) appendMember(added member) {
	members := t.getMembers()
	_ = append(members, added)
	t.count.Store(int32(len(members) + 1))
}

// groupTable allocates groups and their members.
type groupTable struct {
	memory sizedArena
	// chunks is replaced when it grows. The memory of a group stays mapped while its ID is free.
	chunks atomic.Pointer[[]*[groupChunkLength]group]
	// memberMutexes serialize the changes of a group's members and codes. A list's mutex is locked before them.
	memberMutexes [groupMutexCount]sync.Mutex

	mutex   sync.Mutex
	idCount groupID
	freeIDs []groupID
}

func (t *groupTable) getGroup(id groupID) *group {
	return &(*t.chunks.Load())[id/groupChunkLength][id%groupChunkLength]
}

func (t *groupTable) lockMembers(id groupID) *sync.Mutex {
	mutex := &t.memberMutexes[id%groupMutexCount]
	mutex.Lock()
	return mutex
}

// allocateID returns a group without members.
func (t *groupTable) allocateID() groupID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := len(t.freeIDs) - 1; last >= 0 {
		id := t.freeIDs[last]
		t.freeIDs = t.freeIDs[:last]
		return id
	}
	if t.idCount%groupChunkLength == 0 {
		const chunkSize = int(unsafe.Sizeof([groupChunkLength]group{}))
		chunk, _ := t.memory.allocate(chunkSize)
		clear(unsafe.Slice((*byte)(chunk), chunkSize))
		var chunks []*[groupChunkLength]group
		if t.idCount > 0 {
			chunks = *t.chunks.Load()
		}
		t.chunks.Store(new(append(chunks, (*[groupChunkLength]group)(chunk))))
	}
	t.idCount++
	return t.idCount - 1
}

// newMemberTable returns a table with members, and capacity for at least spareCount more.
func (t *groupTable) newMemberTable(members []member, spareCount int) *memberTable {
	start, size := t.memory.allocate(memberTableSize + (len(members)+spareCount)*memberSize)
	clear(unsafe.Slice((*byte)(start), memberTableSize))
	table := (*memberTable)(start)
	table.capacity = uint16((size - memberTableSize) / memberSize)
	_ = append(table.getMembers(), members...)
	table.count.Store(int32(len(members)))
	return table
}

// addMember returns the number of members. The caller holds the mutex of the group's first list.
func (s *storage) addMember(id groupID, added member) (memberCount int) {
	defer s.groups.lockMembers(id).Unlock()
	g := s.groups.getGroup(id)
	table := g.members.Load()
	members := table.getMembers()
	if len(members) < int(table.capacity) {
		table.appendMember(added)
	} else {
		grown := s.groups.newMemberTable(members, min(len(members), maxMemberCount-len(members)))
		grown.version = table.version
		grown.codes.Store(table.codes.Load())
		grown.appendMember(added)
		g.members.Store(grown)
		s.groups.memory.retire(unsafe.Pointer(table), table.getByteCount())
	}
	s.queueGroupIfNeeded(id, g.members.Load())
	return len(members) + 1
}

// removeMembers takes ascending indexes. The caller holds the mutex of the group's first list.
func (s *storage) removeMembers(id groupID, indexes []int) {
	defer s.groups.lockMembers(id).Unlock()
	g := s.groups.getGroup(id)
	table := g.members.Load()
	members := table.getMembers()
	next, keptIndexes := s.groups.newMemberTable(nil, len(members)-len(indexes)), make([]int, 0, len(members))
	for index, kept := range members {
		if len(indexes) > 0 && indexes[0] == index {
			indexes = indexes[1:]
			continue
		}
		next.appendMember(kept)
		keptIndexes = append(keptIndexes, index)
	}
	next.version = table.version + 1
	if len(keptIndexes) >= minCodedMemberCount/2 {
		next.codes.Store(s.copyCodes(table.codes.Load(), keptIndexes))
	}
	g.members.Store(next)
	s.retireMembers(table)
	s.queueGroupIfNeeded(id, next)
}

// retireMembers frees a table and its codes once no search can read them.
func (s *storage) retireMembers(table *memberTable) {
	s.retireCodes(table.codes.Load())
	s.groups.memory.retire(unsafe.Pointer(table), table.getByteCount())
}

// freeGroups takes groups that no first entry names. They keep their members for the running searches, which may hold replaced pages.
// Later searches can still reach a group through a stale second entry, so its memory waits for those too.
func (s *storage) freeGroups(ids []groupID) {
	s.readers.Defer(func() {
		for _, id := range ids {
			mutex := s.groups.lockMembers(id)
			s.retireMembers(s.groups.getGroup(id).members.Swap(nil))
			mutex.Unlock()
		}
		s.groups.memory.flushRetired()
		s.readers.Defer(func() {
			s.groups.mutex.Lock()
			defer s.groups.mutex.Unlock()
			s.groups.freeIDs = append(s.groups.freeIDs, ids...)
		})
	})
}
