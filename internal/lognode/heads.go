package lognode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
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
	collectionIDs []uint64
	groups        []uint32
	replicaIDs    []uint64
	reads         []*headRead
	// terms is nil if the peer did not answer.
	terms []uint64
	// done receives the query once, and has capacity for it.
	done chan<- *termQuery
}

// ReadHeads implements logpb.LogServer.
func (s *logServer) ReadHeads(request *logpb.ReadHeadsRequest, call logpb.Log_ReadHeadsServer) error {
	c := s.node.getCollection(request.CollectionId)
	recordQueryReports(c, request)
	// The version is read first, so a head that changes during the call makes it outdated.
	version := c.getHeadVersion()
	reads, queries, failedShards := readCommittedHeads(c, request.Shards)
	done := sendTermQueries(queries)
	response := &logpb.ReadHeadsResponse{FailedShards: failedShards, Version: version}
	for remaining := len(request.Shards); ; response = (&logpb.ReadHeadsResponse{Version: version}) {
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
		query, err := s.receiveTerms(call.Context(), done)
		if err != nil {
			return err
		}
		reads = query.reads
	}
}

// ConfirmHeads implements logpb.LogServer. It is ReadHeads without the work per shard: an unchanged version
// stands for unchanged heads.
func (s *logServer) ConfirmHeads(ctx context.Context, request *logpb.ConfirmHeadsRequest) (*logpb.ConfirmHeadsResponse, error) {
	queries := map[*peer]*termQuery{}
	response := &logpb.ConfirmHeadsResponse{IsConfirmed: make([]bool, len(request.Versions))}
	reads := make([][]*headRead, len(request.Versions))
	for index, known := range request.Versions {
		reads[index], response.IsConfirmed[index] = startConfirmation(s.node.getCollection(known.CollectionId), known, queries)
	}
	done := sendTermQueries(queries)
	for index := range reads {
		for _, read := range reads[index] {
			for !read.isDecided() {
				if _, err := s.receiveTerms(ctx, done); err != nil {
					return nil, err
				}
			}
			response.IsConfirmed[index] = response.IsConfirmed[index] && read.hasMajority()
		}
	}
	return response, nil
}

// startConfirmation reads the version after the leaderships, because a new leadership changes the version first.
func startConfirmation(c *collection, known *logpb.HeadVersion, queries map[*peer]*termQuery) (reads []*headRead, isCurrent bool) {
	reads = make([]*headRead, len(known.Groups))
	for index, groupIndex := range known.Groups {
		if reads[index] = startHeadRead(c.getGroup(groupIndex), queries); reads[index] == nil {
			return nil, false
		}
	}
	if c.getHeadVersion() != known.Version {
		return nil, false
	}
	return reads, true
}

// getHeadVersion returns 0 if c is nil.
func (c *collection) getHeadVersion() uint64 {
	if c == nil {
		return 0
	}
	return c.headVersion.Load()
}

// sendTermQueries returns the channel that receives each query once it is complete.
func sendTermQueries(queries map[*peer]*termQuery) <-chan *termQuery {
	done := make(chan *termQuery, len(queries))
	for destination, query := range queries {
		query.done = done
		destination.enqueueQuery(query)
	}
	return done
}

// receiveTerms waits for the next complete query and counts its confirmations.
func (s *logServer) receiveTerms(ctx context.Context, done <-chan *termQuery) (*termQuery, error) {
	select {
	case query := <-done:
		query.countConfirmations()
		return query, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.node.ctx.Done():
		return nil, errStopped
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
			query = &termQuery{}
			queries[voter.peer] = query
		}
		query.collectionIDs = append(query.collectionIDs, g.id.Collection)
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
