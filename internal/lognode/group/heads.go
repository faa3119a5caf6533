package group

import (
	"cmp"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// headRead is one group's part of a ReadHeads call. It is Raft's ReadIndex protocol, run outside the
// workers and coalesced per peer: read the committed heads, then confirm that a majority has not moved
// to a later term. No later leader can then have committed anything before the heads were read.
type headRead struct {
	term   uint64
	shards []uint32
	heads  []uint64
	// fence is nil if the group has never had a write fence.
	fence *record.Fence
	// missingCount is the number of confirmations that the majority still lacks.
	missingCount int
	// outstandingCount is the number of voters that have not answered.
	outstandingCount int
	answered         bool
}

// TermQuery asks one peer for the terms of replicas. The slices are parallel.
type TermQuery struct {
	destination   *Peer
	collectionIDs []uint64
	groups        []uint32
	replicaIDs    []uint64
	reads         []*headRead
	// terms is nil if the peer did not answer.
	terms []uint64
	// done receives the query once, and has capacity for it.
	done chan<- *TermQuery
}

// BuildProbe returns the probe that carries queries.
func (p *Peer) BuildProbe(queries []*TermQuery) *peerpb.ProbeRequest {
	request := &peerpb.ProbeRequest{Sender: p.host.config.Name, StoreId: p.host.disk.GetStoreId(), UnavailableTargets: p.host.Peers.listUnavailableTargets()}
	for _, query := range queries {
		request.CollectionIds = append(request.CollectionIds, query.collectionIDs...)
		request.Groups = append(request.Groups, query.groups...)
		request.ReplicaIds = append(request.ReplicaIds, query.replicaIDs...)
	}
	return request
}

// CompleteQueries distributes the terms of one response over the queries of its request.
// terms is nil if the probe failed.
func CompleteQueries(queries []*TermQuery, terms []uint64) {
	for _, query := range queries {
		if count := len(query.groups); count <= len(terms) {
			query.terms, terms = terms[:count], terms[count:]
		}
		query.done <- query
	}
}

// querySet holds the term queries of one call, at most one per peer.
type querySet struct {
	queries []*TermQuery
	done    chan *TermQuery
}

func (s *querySet) getQuery(destination *Peer) *TermQuery {
	for _, query := range s.queries {
		if query.destination == destination {
			return query
		}
	}
	query := &TermQuery{destination: destination}
	s.queries = append(s.queries, query)
	return query
}

func (s *querySet) send() {
	s.done = make(chan *TermQuery, len(s.queries))
	for _, query := range s.queries {
		query.done = s.done
		query.destination.link.SendQuery(query)
	}
}

// Completed receives each query once it is complete. The caller must pass it to AddAnswer.
func (s *querySet) Completed() <-chan *TermQuery { return s.done }

// HeadsCall is the state of one ReadHeads call.
type HeadsCall struct {
	querySet
	version        uint64
	includesFences bool
	collection     *Collection
	branchQueries  map[uint32]*logpb.BranchQuery
	// changedReads may have been decided since the last TakeResponse, and failedShards have failed since then.
	changedReads []*headRead
	failedShards []uint32
	// unansweredCount is the number of shards that no response has included.
	unansweredCount int
}

// StartHeadsCall reads the committed heads of the requested shards, and asks the peers to confirm them.
func (h *Host) StartHeadsCall(request *logpb.ReadHeadsRequest) *HeadsCall {
	c := h.Catalog.GetCollection(request.CollectionId)
	recordQueryReports(h.Now(), c, request)
	// The version is read first, so a head that changes during the call makes it outdated.
	call := &HeadsCall{version: c.getHeadVersion(), includesFences: request.IncludesFences, unansweredCount: len(request.Shards)}
	call.collection, call.branchQueries = c, request.BranchQueries
	call.changedReads, call.failedShards = readCommittedHeads(c, request.Shards, &call.querySet)
	call.send()
	return call
}

// AddAnswer counts the confirmations of a completed query.
func (c *HeadsCall) AddAnswer(query *TermQuery) {
	query.countConfirmations()
	c.changedReads = append(c.changedReads, query.reads...)
}

// TakeResponse returns the shards that were decided since the previous call, or nil if there are none.
func (c *HeadsCall) TakeResponse() (response *logpb.ReadHeadsResponse, isComplete bool) {
	response = &logpb.ReadHeadsResponse{FailedShards: c.failedShards, Version: c.version}
	for _, read := range c.changedReads {
		read.answerIfDecided(response)
		for c.includesFences && len(response.Fences) < len(response.Shards) {
			fence := cmp.Or(read.fence, &record.Fence{})
			response.Fences = append(response.Fences, &logpb.WriteFence{Epoch: fence.Epoch, Writer: fence.Writer[:]})
		}
	}
	if len(c.branchQueries) > 0 {
		c.collection.addBranchAnswers(response, c.branchQueries)
	}
	c.changedReads, c.failedShards = c.changedReads[:0], nil
	count := len(response.Shards) + len(response.FailedShards)
	if c.unansweredCount -= count; count == 0 {
		response = nil
	}
	return response, c.unansweredCount == 0
}

// ConfirmationCall is the state of one ConfirmHeads call. It is a HeadsCall without the work per shard: an unchanged
// version stands for unchanged heads.
type ConfirmationCall struct {
	querySet
	// reads and isCurrent are parallel to the versions of the request.
	reads     [][]*headRead
	isCurrent []bool
	// decidedCount is the number of leading versions whose reads are all decided.
	decidedCount int
}

// StartConfirmationCall compares the versions, and asks the peers to confirm the leaderships behind the current ones.
func (h *Host) StartConfirmationCall(request *logpb.ConfirmHeadsRequest) *ConfirmationCall {
	call := &ConfirmationCall{reads: make([][]*headRead, len(request.Versions)), isCurrent: make([]bool, len(request.Versions))}
	for index, known := range request.Versions {
		call.reads[index], call.isCurrent[index] = startConfirmation(h.Catalog.GetCollection(known.CollectionId), known, &call.querySet)
	}
	call.send()
	return call
}

// AddAnswer counts the confirmations of a completed query.
func (c *ConfirmationCall) AddAnswer(query *TermQuery) { query.countConfirmations() }

// GetResponse returns nil until every version is decided.
func (c *ConfirmationCall) GetResponse() *logpb.ConfirmHeadsResponse {
	for ; c.decidedCount < len(c.reads); c.decidedCount++ {
		for _, read := range c.reads[c.decidedCount] {
			if !read.isDecided() {
				return nil
			}
			c.isCurrent[c.decidedCount] = c.isCurrent[c.decidedCount] && read.hasMajority()
		}
	}
	return &logpb.ConfirmHeadsResponse{IsConfirmed: c.isCurrent}
}

// startConfirmation reads the version after the leaderships, because a new leadership changes the version first.
func startConfirmation(c *Collection, known *logpb.HeadVersion, queries *querySet) (reads []*headRead, isCurrent bool) {
	reads = make([]*headRead, len(known.Groups))
	for index, groupIndex := range known.Groups {
		if reads[index] = startHeadRead(c.GetGroup(groupIndex), queries); reads[index] == nil {
			return nil, false
		}
	}
	if c.getHeadVersion() != known.Version {
		return nil, false
	}
	return reads, true
}

// getHeadVersion returns 0 if c is nil.
func (c *Collection) getHeadVersion() uint64 {
	if c == nil {
		return 0
	}
	return c.headVersion.Load()
}

func readCommittedHeads(c *Collection, shards []uint32, queries *querySet) (reads []*headRead, failedShards []uint32) {
	readsByGroup := make(map[*Group]*headRead, len(shards))
	for _, shardIndex := range shards {
		g := c.GetGroupOfShard(shardIndex)
		read := readsByGroup[g]
		if read == nil {
			if read = startHeadRead(g, queries); read == nil {
				failedShards = append(failedShards, shardIndex)
				continue
			}
			readsByGroup[g] = read
			reads = append(reads, read)
		}
		read.shards = append(read.shards, shardIndex)
		read.heads = append(read.heads, g.state.getShard(shardIndex).committedHead.Load())
	}
	return reads, failedShards
}

// startHeadRead adds the group's other voters to queries. It returns nil unless g is a serving leader.
func startHeadRead(g *Group, queries *querySet) *headRead {
	if g == nil {
		return nil
	}
	current := g.servingTerm.Load()
	if current == nil {
		return nil
	}
	read := &headRead{term: current.term, fence: g.state.publishedFence.Load(), missingCount: (len(current.otherVoters) + 1) / 2}
	for _, voter := range current.otherVoters {
		if !voter.peer.IsAvailable() {
			continue
		}
		query := queries.getQuery(voter.peer)
		query.collectionIDs = append(query.collectionIDs, g.id.Collection)
		query.groups = append(query.groups, g.id.Index)
		query.replicaIDs = append(query.replicaIDs, voter.replicaID)
		query.reads = append(query.reads, read)
		read.outstandingCount++
	}
	return read
}

func (q *TermQuery) countConfirmations() {
	for index, read := range q.reads {
		read.outstandingCount--
		if q.terms != nil && q.terms[index] == read.term {
			read.missingCount--
		}
	}
}

func (r *headRead) hasMajority() bool { return r.missingCount <= 0 }

// isDecided reports whether a majority is reached or has become impossible.
func (r *headRead) isDecided() bool { return r.hasMajority() || r.missingCount > r.outstandingCount }

// answerIfDecided adds the read's shards to response, at most once.
func (r *headRead) answerIfDecided(response *logpb.ReadHeadsResponse) {
	if r.answered || !r.isDecided() {
		return
	}
	r.answered = true
	if r.hasMajority() {
		response.Shards = append(response.Shards, r.shards...)
		response.Heads = append(response.Heads, r.heads...)
	} else {
		response.FailedShards = append(response.FailedShards, r.shards...)
	}
}
