package lognode

import (
	"github.com/gunnarsen-visual/veclog/internal/rpc/logpb"
)

// headRead is one group's part of a ReadHeads call. It is Raft's ReadIndex protocol, run outside the
// workers and coalesced per peer: read the committed heads, then confirm that a majority has not moved
// to a later term. No later leader can then have committed anything before the heads were read.
type headRead struct {
	term   uint64
	shards []uint32
	heads  []uint64
	// missingCount is the number of confirmations that the majority still lacks.
	missingCount int
	// outstandingCount is the number of voters that have not answered.
	outstandingCount int
	answered         bool
}

// termQuery asks one peer for the terms of replicas. The slices are parallel.
type termQuery struct {
	collectionID uint64
	groups       []uint32
	replicaIDs   []uint64
	reads        []*headRead
	// terms is nil if the peer did not answer.
	terms []uint64
	// done receives the query once, and has capacity for it.
	done chan<- *termQuery
}

// ReadHeads implements logpb.LogServer.
func (s *logServer) ReadHeads(request *logpb.ReadHeadsRequest, call logpb.Log_ReadHeadsServer) error {
	c := s.node.getCollection(request.CollectionId)
	recordQueryReports(c, request)
	reads, queries, failedShards := readCommittedHeads(c, request.Shards)
	done := make(chan *termQuery, len(queries))
	for destination, query := range queries {
		query.done = done
		destination.enqueueQuery(query)
	}
	response := &logpb.ReadHeadsResponse{FailedShards: failedShards}
	for remaining := len(request.Shards); ; response = new(logpb.ReadHeadsResponse) {
		for _, read := range reads {
			read.answerIfDecided(response)
		}
		if count := len(response.Shards) + len(response.FailedShards); count > 0 {
			remaining -= count
			if err := call.Send(response); err != nil {
				return err
			}
		}
		if remaining == 0 {
			return nil
		}
		select {
		case query := <-done:
			query.countConfirmations()
			reads = query.reads
		case <-call.Context().Done():
			return call.Context().Err()
		case <-s.node.ctx.Done():
			return errStopped
		}
	}
}

func readCommittedHeads(c *collection, shards []uint32) (reads []*headRead, queries map[*peer]*termQuery, failedShards []uint32) {
	queries = map[*peer]*termQuery{}
	readsByGroup := make(map[*group]*headRead, len(shards))
	for _, shardIndex := range shards {
		g := c.getGroupOfShard(shardIndex)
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
		read.heads = append(read.heads, g.getShard(shardIndex).committedHead.Load())
	}
	return reads, queries, failedShards
}

// startHeadRead adds the group's other voters to queries. It returns nil unless g is a serving leader.
func startHeadRead(g *group, queries map[*peer]*termQuery) *headRead {
	if g == nil {
		return nil
	}
	current := g.leadership.Load()
	if current == nil {
		return nil
	}
	read := &headRead{term: current.term, missingCount: (len(current.otherVoters) + 1) / 2}
	for _, voter := range current.otherVoters {
		if !voter.peer.isAvailable() {
			continue
		}
		query := queries[voter.peer]
		if query == nil {
			query = &termQuery{collectionID: g.id.Collection}
			queries[voter.peer] = query
		}
		query.groups = append(query.groups, g.id.Index)
		query.replicaIDs = append(query.replicaIDs, voter.replicaID)
		query.reads = append(query.reads, read)
		read.outstandingCount++
	}
	return read
}

func (q *termQuery) countConfirmations() {
	for index, read := range q.reads {
		read.outstandingCount--
		if q.terms != nil && q.terms[index] == read.term {
			read.missingCount--
		}
	}
}

// answerIfDecided adds the read's shards to response once a majority is reached or has become impossible.
func (r *headRead) answerIfDecided(response *logpb.ReadHeadsResponse) {
	switch {
	case r.answered:
	case r.missingCount <= 0:
		response.Shards = append(response.Shards, r.shards...)
		response.Heads = append(response.Heads, r.heads...)
		r.answered = true
	case r.missingCount > r.outstandingCount:
		response.FailedShards = append(response.FailedShards, r.shards...)
		r.answered = true
	}
}
