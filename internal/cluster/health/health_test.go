package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// testCluster has two collections of two shards, all of which are on the same nodes.
type testCluster struct{ Observations }

func newTestCluster() *testCluster {
	c := &testCluster{Observations{Gateway: "gateway-0"}}
	for _, name := range []string{"flush-0", "flush-1", "gateway-0", "gateway-1", "log-0", "log-1", "log-2", "meta-0", "meta-1", "meta-2", "query-0", "query-1"} {
		c.Nodes = append(c.Nodes, Node{Name: name, Role: name[:len(name)-2], HasLease: true, Report: &nodepb.NodeHealth{}})
	}
	logNodes, queryNodes := c.listNames(metapb.RoleLog), c.listNames(metapb.RoleQuery)
	shard := Shard{LogLeader: "log-0", LogNodes: logNodes, SyncedLogNodes: logNodes, QueryNodes: queryNodes, FreshQueryNodes: queryNodes, FlushNode: "flush-0"}
	c.Collections = []Collection{{Name: "a", Shards: []Shard{shard, shard}}, {Name: "b", Shards: []Shard{shard, shard}}}
	return c
}

func (c *testCluster) listNames(role string) []string {
	return (&diagnosis{Observations: c.Observations}).listNodeNames(role)
}

func (c *testCluster) getNode(name string) *Node {
	return &c.Nodes[slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })]
}

func (c *testCluster) updateShards(update func(*Shard)) {
	for _, collection := range c.Collections {
		for index := range collection.Shards {
			update(&collection.Shards[index])
		}
	}
}

// stopNodes applies everything that the other nodes observe after a failure.
func (c *testCluster) stopNodes(names ...string) {
	for _, name := range names {
		*c.getNode(name) = Node{Name: name, Role: c.getNode(name).Role, Error: "connection refused"}
	}
	if len(subtractNames(c.listNames(metapb.RoleMeta), names)) < 2 {
		c.MetadataError = "timeout"
	}
	for _, node := range c.Nodes {
		if node.Report != nil {
			node.Report.UnreachableNodes, node.Report.IsMetadataUnreachable = names, c.MetadataError != ""
		}
	}
	c.updateShards(func(shard *Shard) {
		shard.SyncedLogNodes, shard.FreshQueryNodes = subtractNames(shard.LogNodes, names), subtractNames(shard.QueryNodes, names)
		if len(shard.SyncedLogNodes) < 2 {
			shard.LogLeader, shard.SyncedLogNodes, shard.FreshQueryNodes = "", nil, nil
		}
		shard.IsCheckpointOverdue = c.MetadataError != "" || slices.Contains(names, shard.FlushNode)
		if shard.IsCheckpointOverdue && shard.LogLeader != "" {
			shard.InsertRefusal = "the backlog is full"
			c.setOutcomes("Insert", 0, 5)
		}
		if len(shard.FreshQueryNodes) == 0 {
			c.setOutcomes("Search", 0, 5)
		}
	})
}

func (c *testCluster) setOutcomes(method string, successCount, failureCount uint64) {
	c.getNode(c.Gateway).Report.Outcomes = []*nodepb.Outcomes{{Operation: method, SuccessCount: successCount, FailureCount: failureCount, LastError: "overloaded"}}
}

func TestEachStoppedNodeIsOneProblem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		c := newTestCluster()
		var stopped []string
		for _, node := range c.Nodes {
			if node.Name != c.Gateway && random.IntN(5) == 0 {
				stopped = append(stopped, node.Name)
			}
		}
		c.stopNodes(stopped...)
		var named []string
		problems, _ := Diagnose(c.Observations)
		for _, problem := range problems {
			require.Len(t, problem.Nodes, 1, problem)
			require.NotEmpty(t, problem.Consequence)
			named = append(named, problem.Nodes[0])
		}
		require.ElementsMatch(t, stopped, named)
	}
}

func TestSingleProblems(t *testing.T) {
	setRecall := func(measured *veclogv1.RecallMeasurement) func(*testCluster) {
		return func(c *testCluster) {
			c.Collections[0].Index = &veclogv1.Index{TargetRecall: 0.99, MeasuredRecall: measured.Recall, RecallByKind: map[string]*veclogv1.RecallMeasurement{"filtered": measured}}
		}
	}
	for _, test := range []struct {
		// expected is a pattern, or "" for no problem.
		name, expected string
		severity       Severity
		apply          func(*testCluster)
	}{
		{"stopped log node", "^node log-1 does not answer.*for 4 shards of 2 collections, writes continue on 2 of 3 replicas; do not stop another log node$", Warning,
			func(c *testCluster) { c.stopNodes("log-1") }},
		{"stopped meta node", "^node meta-2 .*2 of 3 meta nodes", Warning, func(c *testCluster) { c.stopNodes("meta-2") }},
		{"two meta voters", "^the metadata has exactly two voters.*add a meta node", Warning, func(c *testCluster) {
			c.getNode("meta-0").Report.EtcdVoterCount, c.getNode("meta-1").Report.EtcdVoterCount = 2, 2
		}},
		{"only meta voter with other endpoints", "^the only meta voter, meta-0, lists a:1, b:2 in .*next start waits", Warning, func(c *testCluster) {
			c.getNode("meta-0").Report.SilentMetaEndpoints = []string{"a:1", "b:2"}
		}},
		{"overdue WAL file", "^log-1 has missed an erasure deadline by 2h0m0s.*free space on its disk$", Warning,
			func(c *testCluster) { c.getNode("log-1").Report.ErasureDelayNs = int64(2 * time.Hour) }},
		{"stopped flush node", "^node flush-0 .*do not reach the object store.*inserts are refused.*5 of 5 Insert calls", Critical,
			func(c *testCluster) { c.stopNodes("flush-0") }},
		{"expired credentials", "^node flush-0 cannot get S3 credentials from the IAM role: timeout", Warning, func(c *testCluster) {
			c.getNode("flush-0").Report.ObjectStore = &nodepb.ProbeResult{Error: `objectstore.put "probe": cannot get S3 credentials from the IAM role: timeout`}
		}},
		{"hung idle disk", "^node log-2 has a slow or hung disk.* 3s.*2 of 3 replicas", Warning,
			func(c *testCluster) {
				c.getNode("log-2").Report.Disk = &nodepb.ProbeResult{DurationNs: int64(3 * time.Second)}
			}},
		{"lagging follower", "^node log-2 has log replicas.*1 shard of collection b, writes continue", Warning,
			func(c *testCluster) { c.Collections[1].Shards[0].SyncedLogNodes = []string{"log-0", "log-1"} }},
		{"stale replica", "^node query-0 has query replicas.*1 of 2 replicas", Warning,
			func(c *testCluster) { c.Collections[0].Shards[1].FreshQueryNodes = []string{"query-1"} }},
		{"overdue checkpoint", "^node flush-0 does not seal", Critical, func(c *testCluster) { c.Collections[0].Shards[0].IsCheckpointOverdue = true }},
		{"leader that learns of no seal", "^node log-0 reaches no quorum of meta nodes.*4 shards of 2 collections, their log leader learns of no seal", Critical, func(c *testCluster) {
			c.getNode("log-0").Report.IsMetadataUnreachable = true
			c.updateShards(func(shard *Shard) { shard.IsCheckpointOverdue = true })
		}},
		{"failover of a flush node", "^node flush-1 does not answer.*4 shards of 2 collections, sealing is late", Warning, func(c *testCluster) {
			c.stopNodes("flush-1")
			c.updateShards(func(shard *Shard) { shard.IsCheckpointOverdue, shard.IsFlushNodeNew = true, true })
		}},
		{"restart of a flush node", "^shards have a new or restarted flush node", Warning, func(c *testCluster) {
			c.updateShards(func(shard *Shard) { shard.IsCheckpointOverdue, shard.IsFlushNodeNew = true, true })
		}},
		{"calls during a failover", "^node log-1 does not answer.*5 of 100 Insert calls.*overloaded$", Warning, func(c *testCluster) {
			c.stopNodes("log-1")
			c.setOutcomes("Insert", 95, 5)
		}},
		{"refusal for a stale replica", "^node query-0 has query replicas.*for 4 shards of 2 collections, inserts are refused.*: query lag$", Critical, func(c *testCluster) {
			c.updateShards(func(shard *Shard) {
				shard.QueryNodes, shard.FreshQueryNodes, shard.InsertRefusal = []string{"query-0"}, nil, "query lag"
			})
		}},
		{"failures of several methods", "^calls fail on gateway-0: first.*1 of 1 Get calls.*2 of 2 Insert calls.*second$", Critical, func(c *testCluster) {
			c.getNode(c.Gateway).Report.Outcomes = []*nodepb.Outcomes{
				{Operation: "Get", FailureCount: 1, LastError: "first"}, {Operation: "Insert", FailureCount: 2, LastError: "second"},
			}
		}},
		{"refusal", "^inserts are refused: disk full.*9 of 10 Insert calls", Critical, func(c *testCluster) {
			c.updateShards(func(shard *Shard) { shard.InsertRefusal = "disk full" })
			c.setOutcomes("Insert", 1, 9)
		}},
		{"rare failures", "", Warning, func(c *testCluster) { c.setOutcomes("Get", 1000, 1) }},
		{"frequent failures", "^calls fail on gateway-0: overloaded.*10 of 100 Get calls", Warning, func(c *testCluster) { c.setOutcomes("Get", 90, 10) }},
		{"links of one node", "^node log-1 has no working link with flush-1, query-0", Warning, func(c *testCluster) {
			c.getNode("query-0").Report.UnreachableNodes, c.getNode("flush-1").Report.UnreachableNodes = []string{"log-1"}, []string{"log-1"}
		}},
		{"link of a meta node", "^node meta-0 has no working link with query-0. Consequence: it cannot coordinate their shards[^;]*$", Warning, func(c *testCluster) {
			c.getNode("meta-0").Report.UnreachableNodes = []string{"query-0"}
		}},
		{"isolated gateway", "^node gateway-0 reaches no other node", Critical, func(c *testCluster) {
			c.stopNodes("flush-0", "flush-1", "gateway-1", "log-0", "log-1", "log-2", "meta-0", "meta-1", "meta-2", "query-0", "query-1")
		}},
		{"nodes of the first release", "", Warning, func(c *testCluster) {
			c.getNode("log-0").Report = nil
			c.updateShards(func(shard *Shard) { shard.SyncedLogNodes = nil })
		}},
		{"no placement", "^collection a has no placement", Critical, func(c *testCluster) { c.Collections[0].Shards = []Shard{{}} }},
		{"index error", "^node query-1 cannot build the index of collection b: no memory", Warning, func(c *testCluster) {
			c.Collections[1].Index, c.getNode("query-1").IndexErrors = &veclogv1.Index{}, map[string]string{"a": "", "b": "no memory"}
		}},
		{"term index error", "^node query-1 cannot index the attributes of collection b: disk full.*read every row", Warning, func(c *testCluster) {
			c.getNode("query-1").TermIndexErrors = map[string]string{"b": "disk full"}
		}},
		{"low recall", "^filtered searches of collection a have a recall of 0.900, below their target_recall of 0.99.*miss more", Warning,
			setRecall(&veclogv1.RecallMeasurement{Recall: 0.9, TargetRecall: 0.99, IsBelowTarget: true})},
		{"low recall of a rare class", "^filtered searches of collection a with a certain top_k.*miss more", Warning,
			setRecall(&veclogv1.RecallMeasurement{Recall: 0.98, TargetRecall: 0.95, IsBelowTarget: true})},
		{"searches with a lower target", "", Warning, setRecall(&veclogv1.RecallMeasurement{Recall: 0.9, TargetRecall: 0.85})},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster()
			test.apply(c)
			problems, _ := Diagnose(c.Observations)
			if test.expected == "" {
				require.Empty(t, problems)
				return
			}
			require.Len(t, problems, 1)
			require.Regexp(t, test.expected, problems[0].String())
			require.Equal(t, test.severity, problems[0].Severity)
		})
	}
}

func TestVerdictsDistinguishShards(t *testing.T) {
	c := newTestCluster()
	c.Collections[0].Shards[1].FreshQueryNodes = []string{"query-1"}
	c.Collections[1].Shards[0].InsertRefusal = "disk full"
	c.Collections[1].Shards[1].FreshQueryNodes = nil
	_, verdicts := Diagnose(c.Observations)
	require.Equal(t, map[string][]ShardVerdict{
		"a": {{}, {Severity: Warning, Consequences: []string{"reads continue on 1 of 2 replicas; do not stop another query node"}}},
		"b": {
			{Severity: Critical, Consequences: []string{"inserts are refused, and clients retry them"}, FailsWrites: true},
			{Severity: Critical, Consequences: []string{"reads fail: there is no fresh query replica"}, FailsReads: true},
		},
	}, verdicts)
}

func TestDrainWithoutAReplacementIsAWarning(t *testing.T) {
	c := newTestCluster()
	c.updateShards(func(shard *Shard) {
		shard.QueryNodes, shard.FreshQueryNodes, shard.DrainedQueryReplicaCount = []string{"query-0"}, []string{"query-0"}, 1
	})
	problems, verdicts := Diagnose(c.Observations)
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].String(), "fewer query nodes than --query-replicas. Consequence: for 4 shards of 2 collections")
	require.Equal(t, Warning, verdicts["a"][0].Severity)
}

func TestStartingShardsFailOnlyIfTheirNodesHaveFailed(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testCluster)
		expected Severity
	}{
		"no fault":        {func(*testCluster) {}, Healthy},
		"no placement":    {func(c *testCluster) { c.Collections[0].Shards[0] = Shard{} }, Healthy},
		"after the start": {func(c *testCluster) { c.Collections[0].IsNew = false }, Critical},
		"with writes":     {func(c *testCluster) { c.Collections[0].Shards[0].HasWrites = true }, Critical},
		"late nodes":      {func(c *testCluster) { c.getNode("query-0").Error, c.getNode("query-1").HasLease = "timeout", false }, Healthy},
		"late link":       {func(c *testCluster) { c.getNode("query-0").Report.UnreachableNodes = []string{"log-0"} }, Healthy},
		"no gateway":      {func(c *testCluster) { c.stopNodes("gateway-1") }, Healthy},
		"one replica":     {func(c *testCluster) { c.stopNodes("query-0", "log-0") }, Warning},
		"no query node":   {func(c *testCluster) { c.stopNodes("query-0", "query-1") }, Critical},
		"no log quorum":   {func(c *testCluster) { c.stopNodes("log-0", "log-1") }, Critical},
	} {
		c := newTestCluster()
		c.Collections[0].IsNew = true
		test.change(c)
		c.updateShards(func(shard *Shard) { shard.LogLeader, shard.SyncedLogNodes, shard.FreshQueryNodes = "", nil, nil })
		c.Collections = c.Collections[:1]
		_, verdicts := Diagnose(c.Observations)
		require.Equal(t, test.expected, verdicts["a"][0].Severity, name)
	}
}

func TestEachUnreadyNodeOfARoleIsAProblem(t *testing.T) {
	c := newTestCluster()
	names := c.listNames(metapb.RoleLog)[:2]
	for _, name := range names {
		c.getNode(name).Report.IsUnready = true
	}
	problems, _ := Diagnose(c.Observations)
	require.Len(t, problems, len(names))
	for index, name := range names {
		require.Contains(t, problems[index].Cause, name+" is not ready")
	}
}
