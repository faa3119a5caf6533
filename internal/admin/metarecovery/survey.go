package metarecovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// describeTimeout allows for reading and sending the whole metadata.
	describeTimeout = 15 * time.Second
	// contactTimeout spares a node whose packets are dropped the describeTimeout.
	contactTimeout = 5 * time.Second
	callTimeout    = 2 * time.Second
)

// survey holds the answers of the meta nodes at one time.
type survey struct {
	// descriptions is indexed by endpoint. That of a running learner is empty, because etcd lets it answer no such call.
	descriptions    map[string]*metapb.MetadataDescription
	silentEndpoints []string
}

// callMetaNodes calls the endpoints concurrently. Its connections fail at once while a node is down.
func callMetaNodes[T any](ctx context.Context, c *Cluster, endpoints []string, timeout time.Duration, call func(context.Context, *grpc.ClientConn) (T, error)) (results map[string]T, failures map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results, failures = map[string]T{}, map[string]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, endpoint := range endpoints {
		calls.Go(func() {
			var result T
			client, err := metastore.NewEtcdClient(endpoint, c.Meta.DialOptions)
			if err == nil {
				defer client.Close()
				result, err = call(ctx, client.ActiveConnection())
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				results[endpoint] = result
			} else {
				failures[endpoint] = err
			}
		})
	}
	calls.Wait()
	return results, failures
}

// surveyMetaNodes asks the configured endpoints, and the members of the latest disk among them.
func (c *Cluster) surveyMetaNodes(ctx context.Context) (*survey, error) {
	s := &survey{descriptions: map[string]*metapb.MetadataDescription{}}
	var failures []error
	for endpoints := c.Meta.Endpoints; len(endpoints) > 0; endpoints = s.listUnaskedMembers() {
		descriptions, callErrors := callMetaNodes(ctx, c, endpoints, describeTimeout, describeMetadata)
		maps.Copy(s.descriptions, descriptions)
		for endpoint, err := range callErrors {
			if status.Code(err) == codes.Unimplemented {
				return nil, fmt.Errorf("the meta node at %s runs an earlier release; restart it with this one", endpoint)
			}
			s.silentEndpoints, failures = append(s.silentEndpoints, endpoint), append(failures, fmt.Errorf("%s: %w", endpoint, err))
		}
	}
	if len(s.descriptions) == 0 {
		return nil, fmt.Errorf("no meta node answers; start at least one, with an empty directory if its disk is lost: %w", errors.Join(failures...))
	}
	slices.Sort(s.silentEndpoints)
	return s, ctx.Err()
}

func describeMetadata(ctx context.Context, connection *grpc.ClientConn) (*metapb.MetadataDescription, error) {
	contactContext, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	client := metapb.NewMembershipClient(connection)
	var description *metapb.MetadataDescription
	_, err := client.GetMemberStatus(contactContext, &metapb.GetMemberStatusRequest{})
	if err == nil {
		description, err = client.DescribeMetadata(ctx, &metapb.DescribeMetadataRequest{}, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	}
	if errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) {
		return &metapb.MetadataDescription{}, nil
	}
	return description, err
}

func (s *survey) listEndpoints() []string { return slices.Sorted(maps.Keys(s.descriptions)) }

func (s *survey) listUnaskedMembers() (endpoints []string) {
	for _, member := range s.findLatestDisk().GetMembers() {
		if member.Endpoint != "" && s.descriptions[member.Endpoint] == nil && !slices.Contains(s.silentEndpoints, member.Endpoint) && s.findByName(member.Name) == nil {
			endpoints = append(endpoints, member.Endpoint)
		}
	}
	return endpoints
}

// findLatestDisk returns nil if no meta node has readable metadata.
func (s *survey) findLatestDisk() (latest *metapb.MetadataDescription) {
	for _, endpoint := range s.listEndpoints() {
		if description := s.descriptions[endpoint]; description.Stored.GetClusterId() != "" && metastore.CompareCopies(description.Stored, latest.GetStored()) > 0 {
			latest = description
		}
	}
	return latest
}

func (s *survey) findByName(name string) *metapb.MetadataDescription {
	for _, description := range s.descriptions {
		if description.Name == name {
			return description
		}
	}
	return nil
}

// listCopies returns the copies of the cluster with clusterID, or of all clusters for "".
func (s *survey) listCopies(clusterID string) (metaDiskCopies, logNodeCopies []*metapb.MetadataCopy) {
	isOmitted := func(source *metapb.MetadataCopy) bool {
		return source.GetClusterId() == "" || clusterID != "" && source.ClusterId != clusterID
	}
	for _, description := range s.descriptions {
		metaDiskCopies, logNodeCopies = append(metaDiskCopies, description.Stored), append(logNodeCopies, description.OfferedCopies...)
	}
	return slices.DeleteFunc(metaDiskCopies, isOmitted), slices.DeleteFunc(logNodeCopies, isOmitted)
}

// decodeLatestCatalog returns nil if there is no copy.
func (s *survey) decodeLatestCatalog() (*metastore.CatalogState, error) {
	copies := slices.Concat(s.listCopies(""))
	if len(copies) == 0 {
		return nil, nil
	}
	return metastore.DecodeCatalog(slices.MaxFunc(copies, metastore.CompareCopies))
}

// listSilentLogNodes returns those that have not reported the lack of a quorum, or not stored minGeneration.
// It omits those that hold no replica and are drained.
func (s *survey) listSilentLogNodes(state *metastore.CatalogState, minGeneration int64) []string {
	return slices.DeleteFunc(state.ListNodeNames(metapb.RoleLog), func(name string) bool {
		for _, description := range s.descriptions {
			if slices.ContainsFunc(description.Offers, func(offer *metapb.MetadataOffer) bool {
				return offer.LogNode == name && offer.Copy.GetMinGeneration() >= minGeneration
			}) {
				return true
			}
		}
		return state.IsDrainedAndAbsent(name)
	})
}

// isSuperseded reports whether a log node ignores the metadata of clusterID at revision, because a rebuild has announced a later generation.
func (s *survey) isSuperseded(clusterID string, revision int64) bool {
	for _, description := range s.descriptions {
		for _, offer := range description.Offers {
			if offer.Copy.GetClusterId() == clusterID && offer.Copy.GetMinGeneration() > revision {
				return true
			}
		}
	}
	return false
}

// hasCurrentMajority reports whether most voters have usable disks, of which one, with its log, is as recent as the copy of every log node.
func (s *survey) hasCurrentMajority() bool {
	latest := s.findLatestDisk()
	_, logNodeCopies := s.listCopies("")
	if latest == nil || s.isSuperseded(latest.Stored.ClusterId, latest.Stored.Revision) || slices.ContainsFunc(logNodeCopies, func(offered *metapb.MetadataCopy) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(s.descriptions)), func(description *metapb.MetadataDescription) bool {
			// The marker may be among the unapplied entries.
			lacksMarker := description.UnappliedEntryCount == 0 && metastore.LacksMarker(description.Stored.GetEntries(), offered)
			return description.Stored.GetClusterId() == latest.Stored.ClusterId && !lacksMarker &&
				includesCopy(latest.Stored.ClusterId, description.Stored.Revision+description.UnappliedEntryCount, offered)
		})
	}) {
		return false
	}
	voterCount, usableCount := 0, 0
	for _, member := range latest.Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		// The same name can belong to another member ID on an old disk.
		if description := s.findByName(member.Name); description.GetCanVote() && slices.ContainsFunc(description.Members, func(own *metapb.MetaMember) bool { return own.Id == member.Id }) {
			usableCount++
		}
	}
	return usableCount > voterCount/2
}

// includesCopy reports whether the metadata of clusterID at revision has all that offered has, unless it lacks the marker of offered.
func includesCopy(clusterID string, revision int64, offered *metapb.MetadataCopy) bool {
	return offered.ClusterId == clusterID && offered.Revision <= revision
}

// servedMetadata describes what a quorum serves.
type servedMetadata struct {
	clusterID            string
	generation, revision int64
	// identityEntries has the cluster's key and the history markers.
	identityEntries []*metapb.MetadataEntry
}

// readServedMetadata returns the latest generation that a quorum at one of endpoints serves, or nil.
func (c *Cluster) readServedMetadata(ctx context.Context, endpoints []string) (latest *servedMetadata) {
	responses, _ := callMetaNodes(ctx, c, endpoints, callTimeout, readIdentity)
	for _, served := range responses {
		if latest == nil || served.generation > latest.generation {
			latest = served
		}
	}
	return latest
}

func readIdentity(ctx context.Context, connection *grpc.ClientConn) (*servedMetadata, error) {
	served := &servedMetadata{}
	for _, request := range []*etcdserverpb.RangeRequest{
		{Key: []byte(metastore.ClusterKey)},
		{Key: []byte(metastore.HistoryMarkerPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(metastore.HistoryMarkerPrefix))},
	} {
		response, err := etcdserverpb.NewKVClient(connection).Range(clientv3.WithRequireLeader(ctx), request)
		if err != nil {
			return nil, err
		}
		served.revision = response.Header.Revision
		for _, pair := range response.Kvs {
			served.identityEntries = append(served.identityEntries, metastore.ConvertPair(pair))
		}
	}
	served.clusterID, served.generation = metastore.FindCluster(served.identityEntries)
	return served, nil
}
