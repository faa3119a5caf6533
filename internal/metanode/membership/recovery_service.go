package membership

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

const (
	// declarationDuration makes a declaration end with the command that repeats it. One that lasted would switch off the
	// check for an old disk at a later start, when the declared endpoint may again hold the only copy of a change.
	declarationDuration = 5 * time.Second
	offerDuration       = 5 * metastore.OfferInterval
)

// lostEndpoints holds the current declaration of lost meta nodes. It is safe for concurrent use.
type lostEndpoints struct {
	mutex      sync.Mutex
	endpoints  []string
	expiryTime time.Time
}

func (l *lostEndpoints) declare(endpoints []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.endpoints, l.expiryTime = endpoints, time.Now().Add(declarationDuration)
}

func (l *lostEndpoints) contains(endpoint string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.endpoints, endpoint) && time.Now().Before(l.expiryTime)
}

// offerTable holds the copies of the metadata that log nodes currently offer. It is safe for concurrent use.
type offerTable struct {
	mutex sync.Mutex
	// headers has each log node's last offer, and latestCopies the complete copies that no other one replaces.
	headers      map[string]receivedOffer
	latestCopies []*metapb.MetadataCopy
}

type receivedOffer struct {
	*metapb.MetadataOffer
	time time.Time
}

func (t *offerTable) addOffer(offer *metapb.MetadataOffer, now time.Time) (needsEntries bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.headers == nil {
		t.headers = map[string]receivedOffer{}
	}
	offered, header := offer.GetCopy(), metastore.GetCopyHeader(offer.GetCopy())
	// A revision does not tell whether a copy belongs to the history of another, so each node sends its entries once.
	if known := t.headers[offer.LogNode].GetCopy(); offered.GetRevision() > 0 && !header.EqualVT(known) {
		if len(offered.Entries) == 0 {
			return true
		}
		if !slices.ContainsFunc(t.latestCopies, func(latest *metapb.MetadataCopy) bool { return replacesCopy(latest, offered) }) {
			t.latestCopies = append(slices.DeleteFunc(t.latestCopies, func(latest *metapb.MetadataCopy) bool { return replacesCopy(offered, latest) }), offered)
		}
	}
	t.headers[offer.LogNode] = receivedOffer{&metapb.MetadataOffer{LogNode: offer.LogNode, Copy: header}, now}
	return false
}

func replacesCopy(later, earlier *metapb.MetadataCopy) bool {
	return later.ClusterId == earlier.ClusterId && metastore.CompareCopies(later, earlier) >= 0 && !metastore.LacksChanges(later, earlier)
}

func (t *offerTable) removeExpired(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.headers, func(_ string, offer receivedOffer) bool { return now.Sub(offer.time) > offerDuration })
	if len(t.headers) == 0 {
		t.latestCopies = nil
	}
}

func (t *offerTable) listOffers() (offers []*metapb.MetadataOffer, copies []*metapb.MetadataCopy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, offer := range t.headers {
		offers = append(offers, offer.MetadataOffer)
	}
	return offers, slices.Clone(t.latestCopies)
}

// listLineages describes the generation of each offer, as far as it is known. A copy has no etcd cluster ID.
func (t *offerTable) listLineages() (statuses []*metapb.MemberStatus) {
	offers, copies := t.listOffers()
	for _, offer := range offers {
		known := &metapb.Lineage{ClusterId: offer.Copy.ClusterId, Generation: offer.Copy.MinGeneration}
		for _, latest := range copies {
			if latest.ClusterId == offer.Copy.ClusterId && latest.Revision == offer.Copy.Revision {
				_, generation := metastore.FindCluster(latest.Entries)
				known.Generation = max(known.Generation, generation)
			}
		}
		statuses = append(statuses, &metapb.MemberStatus{Name: offer.LogNode, Lineage: known})
	}
	return statuses
}

func (s *service) OfferMetadataCopy(_ context.Context, offer *metapb.MetadataOffer) (*metapb.OfferMetadataCopyResponse, error) {
	return &metapb.OfferMetadataCopyResponse{NeedsEntries: s.offers.addOffer(offer, time.Now()), Announced: s.announcement.Load()}, nil
}

func (s *service) DeclareLost(_ context.Context, request *metapb.DeclareLostRequest) (*metapb.DeclareLostResponse, error) {
	s.lostEndpoints.declare(request.Endpoints)
	return &metapb.DeclareLostResponse{}, nil
}

func (s *service) DescribeMetadata(context.Context, *metapb.DescribeMetadataRequest) (*metapb.MetadataDescription, error) {
	description, state := &metapb.MetadataDescription{Name: s.name}, s.state.getLastState()
	description.Offers, description.OfferedCopies = s.offers.listOffers()
	var contents etcdserver.Contents
	var err error
	if etcd := s.getEtcd(); etcd != nil {
		contents, err = etcd.ReadContents()
	} else if s.runsEtcd.Load() {
		return nil, status.Errorf(codes.Unavailable, "meta node %s is starting etcd", s.name)
	} else {
		contents, err = etcdserver.ReadStoredContents(s.state.directory, state.Checksum)
	}
	if err != nil {
		// An empty or corrupt disk is an answer too.
		return description, nil
	}
	description.Stored = &metapb.MetadataCopy{Revision: contents.Revision}
	// etcd writes its database in batches, so after a crash the last changes are only in its log.
	if etcd := s.getEtcd(); etcd == nil || etcd.Server.Lead() == 0 {
		if lastEntry, err := etcdserver.ReadLastEntry(s.state.directory); err == nil && lastEntry.Index > contents.AppliedIndex {
			description.UnappliedEntryCount = int64(lastEntry.Index - contents.AppliedIndex)
		}
	}
	for _, pair := range contents.Pairs {
		if pair.Lease == 0 {
			description.Stored.Entries = append(description.Stored.Entries, metastore.ConvertPair(pair))
		}
	}
	description.Stored.ClusterId, _ = metastore.FindCluster(description.Stored.Entries)
	isUsable := s.phase.Load() != phaseRejoining && !state.IsSuperseded
	for _, member := range contents.Members {
		description.Members = append(description.Members, &metapb.MetaMember{
			Id: uint64(member.ID), Name: member.Name, Endpoint: metastore.GetMemberEndpoint(member.ClientURLs), IsLearner: member.IsLearner,
		})
		description.CanVote = description.CanVote || isUsable && member.Name == s.name && !member.IsLearner
	}
	return description, nil
}

func (s *service) AnnounceGeneration(ctx context.Context, announced *metapb.Lineage) (*metapb.AnnounceGenerationResponse, error) {
	s.installationMutex.Lock()
	defer s.installationMutex.Unlock()
	if announced.ClusterId == "" || announced.Generation < 1 {
		return nil, status.Errorf(codes.InvalidArgument, "cluster_id is %q and generation is %d, expected an ID and a positive number", announced.ClusterId, announced.Generation)
	}
	if err := s.checkMayRebuild(ctx, announced.ClusterId, announced.Generation); err != nil {
		return nil, err
	}
	if s.compareLineage(&metapb.MemberStatus{Name: s.name, Lineage: announced}) != nil || s.isRestarting.Load() {
		return nil, status.Errorf(codes.Unavailable, "meta node %s is restarting", s.name)
	}
	s.announcement.Store(announced)
	// The announcement of an abandoned command must not reach the log nodes at a later loss of the quorum.
	time.AfterFunc(declarationDuration, func() { s.announcement.CompareAndSwap(announced, nil) })
	return &metapb.AnnounceGenerationResponse{}, nil
}

// checkMayRebuild fails if the node has a quorum, has heard of a later generation, or knows that this one is installed.
func (s *service) checkMayRebuild(ctx context.Context, clusterID string, generation int64) error {
	if own := s.state.getLastState().Lineage; own.ClusterID == clusterID && (own.Generation > generation || own.Generation == generation && own.EtcdClusterID != 0) {
		return status.Errorf(codes.FailedPrecondition, "meta node %s already knows generation %d", s.name, own.Generation)
	}
	if etcd := s.getEtcd(); etcd != nil && etcd.Server.Lead() != 0 {
		readContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if etcd.Server.LinearizableReadNotify(readContext) == nil {
			return status.Errorf(codes.FailedPrecondition, "meta node %s has a quorum", s.name)
		}
	}
	return nil
}

func (s *service) InstallMetadata(ctx context.Context, request *metapb.InstallMetadataRequest) (*metapb.InstallMetadataResponse, error) {
	s.installationMutex.Lock()
	defer s.installationMutex.Unlock()
	if clusterID, _ := metastore.FindCluster(request.Entries[:min(1, len(request.Entries))]); clusterID == "" || clusterID != request.ClusterId || request.FirstRevision < 1 {
		return nil, status.Errorf(codes.InvalidArgument, "expected entries that begin with the key of cluster %q, and a positive first_revision", request.ClusterId)
	}
	if err := s.checkMayRebuild(ctx, request.ClusterId, request.FirstRevision); err != nil {
		return nil, err
	}
	if err := s.prepareRecoveredData(request); err != nil {
		return nil, status.Errorf(codes.Internal, "meta node %s: %v", s.name, err)
	}
	context.AfterFunc(ctx, func() { s.requestRestart(errors.New("the recovered metadata is installed")) })
	return &metapb.InstallMetadataResponse{}, nil
}
