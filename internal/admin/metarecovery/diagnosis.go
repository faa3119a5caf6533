package metarecovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const stateSilent = "not answering"

// Diagnosis is what the meta and log nodes report without a gateway or a quorum.
type Diagnosis struct {
	Nodes         []NodeState `json:"nodes"`
	HasMetaQuorum bool        `json:"has_meta_quorum"`
	// Problems name their remedies, the cheapest first.
	Problems []string `json:"problems"`
}

// NodeState describes one node. A meta node that no disk knows has only its endpoint as the name.
type NodeState struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	State   string `json:"state"`
}

// Diagnose changes nothing. It fails if no meta node answers, because only they know the addresses of the log nodes.
func (c *Cluster) Diagnose(ctx context.Context) (*Diagnosis, error) {
	current, err := c.surveyMetaNodes(ctx)
	if err != nil {
		return nil, err
	}
	state, err := current.decodeLatestCatalog()
	if err != nil {
		return nil, err
	}
	state = cmp.Or(state, &metastore.CatalogState{})
	served := c.readServedMetadata(ctx, current.listEndpoints())
	d := &Diagnosis{HasMetaQuorum: served != nil && !current.isSuperseded(served.clusterID, served.revision)}
	d.addMetaNodes(current, state)

	logNames, namesWithoutOffer := listCurrentNodes(state, metapb.RoleLog), current.listSilentLogNodes(state, 0)
	answers := c.askLogNodes(ctx, state, logNames, nil)
	var awaitedNames []string
	for _, name := range logNames {
		description := describeLogNode(answers[name])
		if answers[name] == nil && !slices.Contains(namesWithoutOffer, name) {
			description = "waiting for the meta nodes"
		}
		d.Nodes = append(d.Nodes, NodeState{name, metapb.RoleLog, state.Nodes[name].Zone, state.Nodes[name].Address, description})
		awaitedNames = append(awaitedNames, answers[name].GetAwaitedNodes()...)
	}

	var silentNames []string
	for _, node := range d.Nodes {
		if node.State == stateSilent && (!d.HasMetaQuorum || slices.Contains(awaitedNames, node.Name)) {
			silentNames = append(silentNames, node.Name)
		}
	}
	command := slices.Concat([]string{"veclog declare-lost"}, silentNames, []string{"--meta-endpoints", strings.Join(c.Meta.Endpoints, ",")})
	addProblem := func(cause, effect string, flags ...string) {
		remedy := "run"
		if len(silentNames) > 0 {
			remedy = fmt.Sprintf("start or reconnect %s or, if that is impossible, run", strings.Join(silentNames, " and "))
		}
		d.Problems = append(d.Problems, fmt.Sprintf("%s; %s `%s`, which %s", cause, remedy, strings.Join(append(command, flags...), " "), effect))
	}
	const waitEffect = "loses nothing unless a remaining disk has lost writes"
	switch {
	case d.HasMetaQuorum && len(silentNames) > 0:
		addProblem("restarted log nodes wait for a peer that may hold the only copy of acknowledged writes", waitEffect)
	case d.HasMetaQuorum:
		if err := checkServedMetadata(current, served); err != nil {
			d.Problems = append(d.Problems, err.Error())
		}
	case state.ClusterID == "":
		d.Problems = append(d.Problems, "no meta node has metadata; run `veclog bootstrap` for a new cluster, and otherwise start the log nodes and run `veclog declare-lost`")
	case !current.hasCurrentMajority():
		addProblem("the meta nodes have no quorum, because too few run with current disks", "rebuilds the metadata and keeps the logs", "--object-store", "URL")
	case len(current.silentEndpoints) > 0:
		addProblem("the meta nodes have no quorum, because they wait for a peer that may hold the only copy of a change", waitEffect)
	default:
		d.Problems = append(d.Problems, "the meta nodes have no quorum, although all answer; if that lasts, check the network between them and read their logs")
	}
	return d, nil
}

func (d *Diagnosis) addMetaNodes(current *survey, state *metastore.CatalogState) {
	members := current.findLatestDisk().GetMembers()
	for _, endpoint := range slices.Sorted(slices.Values(slices.Concat(current.listEndpoints(), current.silentEndpoints))) {
		description := current.descriptions[endpoint]
		node := NodeState{Name: cmp.Or(description.GetName(), endpoint), Role: metapb.RoleMeta, Address: endpoint}
		if index := slices.IndexFunc(members, func(member *metapb.MetaMember) bool { return member.Endpoint == endpoint }); index >= 0 {
			node.Name = members[index].Name
		}
		switch node.Zone = state.Nodes[node.Name].GetZone(); {
		case description == nil:
			node.State = stateSilent
		case !description.CanVote:
			node.State = "joining"
		case d.HasMetaQuorum:
			node.State = "running"
		default:
			node.State = "waiting for a quorum"
		}
		d.Nodes = append(d.Nodes, node)
	}
}
