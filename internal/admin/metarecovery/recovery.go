// Package metarecovery implements `veclog declare-lost`, which lets the meta and log nodes continue without lost ones, and the
// diagnosis that recommends it. It calls only those nodes and the object store, so it needs neither a quorum nor a gateway.
// docs/operating.md describes the procedure.
//
// If most voters have current disks, they only wait for a witness, and the command ends that wait. Otherwise it rebuilds the
// metadata: the catalog comes from the latest copy on a meta disk or a log node, and the manifests come from the object store.
// The logs, the collection IDs and the positions stay as they are. Once there is a quorum, the command ends the waits of the log nodes.
package metarecovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	pollInterval = 250 * time.Millisecond
	// offerTimeout allows a log node to notice the loss of the quorum, to reconnect to a restarted meta node, and to offer its copy.
	offerTimeout   = 10 * time.Second
	installTimeout = time.Minute
)

// Cluster holds what the operator has given.
type Cluster struct {
	Meta metastore.Config
	// Objects may be nil unless the metadata must be rebuilt.
	Objects objectstore.Store
}

// Action is what a Plan does to the meta nodes.
type Action int

const (
	// NoAction is the plan of meta nodes that have a quorum.
	NoAction Action = iota
	// EndWaits lets a majority of the voters start without the lost ones.
	EndWaits
	// Rebuild replaces the etcd cluster, after which every node restarts itself.
	Rebuild
)

// Plan is the result of an inspection that has changed nothing.
type Plan struct {
	Action Action
	// LostEndpoints are those of the declared meta nodes that do not answer.
	LostEndpoints []string
	// LostLogNodes are the declared log nodes.
	LostLogNodes []string
	// Risks holds one sentence for each thing that may be lost, or that the operator must still do.
	Risks []string
	// These describe a Rebuild: the meta node that becomes the only voter, and the revision of the catalog.
	TargetName      string
	CatalogRevision int64
	CollectionNames []string

	declaredNodes, answeringEndpoints []string
	state                             *metastore.CatalogState
	targetEndpoint                    string
	lineage                           *metapb.Lineage
	installation                      *metapb.InstallMetadataRequest
}

// PlanRecovery takes the lost meta nodes by name or endpoint, and the lost log nodes by name. A zone stands for all such nodes in it.
// Without a quorum, it fails if any other meta node does not answer, and before a rebuild also if any other log node is silent.
func (c *Cluster) PlanRecovery(ctx context.Context, namedNodes, zones []string) (*Plan, error) {
	for deadline := time.Now().Add(offerTimeout); ; {
		current, err := c.surveyMetaNodes(ctx)
		if err != nil {
			return nil, err
		}
		state, err := current.decodeLatestCatalog()
		if err != nil {
			return nil, err
		}
		declaredNodes, err := addZoneNodes(state, namedNodes, zones)
		plan := &Plan{declaredNodes: declaredNodes}
		if served := c.readServedMetadata(ctx, current.listEndpoints()); served != nil && !current.isSuperseded(served.clusterID, served.revision) {
			if err := cmp.Or(checkServedMetadata(current, served), err, checkNodesAreKnown(current, state, declaredNodes)); err != nil {
				return nil, err
			}
			return plan, c.planLogNodes(ctx, current, state, plan)
		}
		err = cmp.Or(err, checkNodesAreKnown(current, state, declaredNodes), checkDeclaration(current, state, declaredNodes))
		if err == nil && state != nil && hasAllOffers(current, state, declaredNodes) || time.Now().After(deadline) {
			if err == nil {
				err = c.planMetaNodes(ctx, current, plan)
			}
			if err != nil {
				return nil, err
			}
			return plan, c.planLogNodes(ctx, current, state, plan)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// hasAllOffers lets only a rebuild wait for the copies of declared log nodes.
func hasAllOffers(current *survey, state *metastore.CatalogState, declaredNodes []string) bool {
	silentLogNodes := current.listSilentLogNodes(state, 0)
	return len(silentLogNodes) == 0 || current.hasCurrentMajority() && checkLogNodesAreDeclared(silentLogNodes, declaredNodes) == nil
}

// addZoneNodes returns namedNodes, and the meta and log nodes of zones. state may be nil.
func addZoneNodes(state *metastore.CatalogState, namedNodes, zones []string) ([]string, error) {
	state, names := cmp.Or(state, &metastore.CatalogState{}), slices.Clone(namedNodes)
	for _, zone := range zones {
		zoneNodes := slices.DeleteFunc(slices.Concat(listCurrentNodes(state, metapb.RoleMeta), listCurrentNodes(state, metapb.RoleLog)),
			func(name string) bool { return state.Nodes[name].Zone != zone })
		if zone == "" || len(zoneNodes) == 0 {
			return nil, fmt.Errorf("--zone is %q, expected the zone of a meta or log node", zone)
		}
		names = append(names, zoneNodes...)
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

// checkNodesAreKnown accepts every endpoint. state may be nil.
func checkNodesAreKnown(current *survey, state *metastore.CatalogState, declaredNodes []string) error {
	state = cmp.Or(state, &metastore.CatalogState{})
	for _, declared := range declaredNodes {
		role := state.Nodes[declared].GetRole()
		isMember := slices.ContainsFunc(current.findLatestDisk().GetMembers(), func(member *metapb.MetaMember) bool { return member.Name == declared })
		if role != metapb.RoleMeta && role != metapb.RoleLog && !isMember && current.findByName(declared) == nil && !strings.Contains(declared, ":") {
			return fmt.Errorf("NODE is %q, expected the name of a meta or log node, or the endpoint of a meta node", declared)
		}
	}
	return nil
}

// checkServedMetadata fails if log nodes refuse what the quorum serves. served must be read after current.
func checkServedMetadata(current *survey, served *servedMetadata) error {
	_, logNodeCopies := current.listCopies("")
	for _, offered := range logNodeCopies {
		if !includesCopy(served.clusterID, served.revision, offered) || metastore.LacksMarker(served.identityEntries, offered) {
			return fmt.Errorf("the meta nodes serve cluster %q at revision %d, but log nodes have cluster %q at revision %d, with changes that those lack; "+
				"stop the meta nodes, start them with their current disks or else with empty directories, and run this command again",
				served.clusterID, served.revision, offered.ClusterId, offered.Revision)
		}
	}
	return nil
}

// checkDeclaration requires that the declared meta nodes are lost, and that every silent endpoint is declared. state may be nil.
func checkDeclaration(current *survey, state *metastore.CatalogState, declaredNodes []string) error {
	members, undeclared := current.findLatestDisk().GetMembers(), slices.Clone(current.silentEndpoints)
	// An empty or recovered disk has no endpoints of the former members. Each such name accounts for one silent endpoint.
	unresolvedNames := map[string]bool{}
	for _, declared := range declaredNodes {
		if state != nil && state.Nodes[declared].GetRole() == metapb.RoleLog {
			continue
		}
		endpoint, description := declared, current.descriptions[declared]
		if !strings.Contains(declared, ":") {
			description = current.findByName(declared)
			if index := slices.IndexFunc(members, func(member *metapb.MetaMember) bool { return member.Name == declared }); index >= 0 {
				endpoint = members[index].Endpoint
			} else if description == nil {
				unresolvedNames[declared] = true
			}
		}
		if description.GetCanVote() {
			return fmt.Errorf("meta node %s answers and has its disk, so it is not lost", declared)
		}
		undeclared = slices.DeleteFunc(undeclared, func(silent string) bool { return silent == endpoint })
	}
	if len(undeclared) > len(unresolvedNames) {
		return fmt.Errorf("the meta nodes at %s do not answer; start them, or pass those endpoints as arguments if the nodes are stopped for good", strings.Join(undeclared, " "))
	}
	return nil
}

func (c *Cluster) planMetaNodes(ctx context.Context, current *survey, plan *Plan) error {
	plan.Action, plan.LostEndpoints, plan.answeringEndpoints = EndWaits, current.silentEndpoints, current.listEndpoints()
	if !current.hasCurrentMajority() {
		plan.Action = Rebuild
		return c.planRebuild(ctx, current, plan)
	}
	plan.Risks = []string{"If a remaining meta disk is an old copy, the changes of the metadata that only the lost nodes hold are lost."}
	return nil
}

// Execute returns once a meta quorum serves, and no log node waits. notes has a sentence for each log node that may wait later.
// It may be repeated with a new plan after any error.
func (c *Cluster) Execute(ctx context.Context, plan *Plan) (notes []string, err error) {
	if plan.Action != NoAction {
		err = c.restoreQuorum(ctx, plan)
	}
	if err != nil || len(plan.LostLogNodes) == 0 {
		return nil, err
	}
	return c.resumeLogNodes(ctx, plan)
}

func (c *Cluster) restoreQuorum(ctx context.Context, plan *Plan) error {
	var installationErr error
	if plan.Action == Rebuild {
		if err := c.prepareInstallation(ctx, plan); err != nil {
			return err
		}
		_, failures := callMetaNodes(ctx, c, []string{plan.targetEndpoint}, installTimeout, func(ctx context.Context, connection *grpc.ClientConn) (*metapb.InstallMetadataResponse, error) {
			return metapb.NewMembershipClient(connection).InstallMetadata(ctx, plan.installation, grpc.MaxCallSendMsgSize(math.MaxInt32))
		})
		if err := failures[plan.targetEndpoint]; err != nil {
			installationErr = fmt.Errorf("install the metadata on %s: %w", plan.TargetName, err)
			// The restart that follows an installation can close the connection before the response.
			if status.Code(err) != codes.Unavailable {
				return installationErr
			}
		}
	}
	err := wait.PollUntil(ctx, pollInterval, func() bool {
		// A node that restarts meanwhile receives the next declaration.
		callMetaNodes(ctx, c, plan.answeringEndpoints, callTimeout, func(ctx context.Context, connection *grpc.ClientConn) (*metapb.DeclareLostResponse, error) {
			return metapb.NewMembershipClient(connection).DeclareLost(ctx, &metapb.DeclareLostRequest{Endpoints: plan.LostEndpoints})
		})
		served := c.readServedMetadata(ctx, plan.answeringEndpoints)
		return served != nil && served.generation >= plan.lineage.GetGeneration()
	})
	if err != nil {
		return errors.Join(errors.New("the meta nodes have no quorum yet; read their logs, and run this command again"), installationErr, err)
	}
	return nil
}
