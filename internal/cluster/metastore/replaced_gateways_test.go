package metastore_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestRegistrationKeepsAPredecessorThatMayStillRun(t *testing.T) {
	t.Parallel()
	type process struct{ directoryID, address string }
	server := metatest.Start(t)
	for name, test := range map[string]struct {
		role           string
		previous, next process
		isKept         bool
	}{
		"replaced-log":         {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"b", "127.0.0.2:1"}, true},
		"restarted-log":        {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"a", "127.0.0.1:2"}, false},
		"erased-log":           {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"b", "127.0.0.1:1"}, false},
		"copied-gateway":       {metapb.RoleGateway, process{"a", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, true},
		"restarted-gateway":    {metapb.RoleGateway, process{"a", "localhost:1"}, process{"a", "localhost:2"}, false},
		"replaced-old-gateway": {metapb.RoleGateway, process{"", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, true},
		"upgraded-gateway":     {metapb.RoleGateway, process{"", "localhost:1"}, process{"a", "localhost:1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, process := range []process{test.previous, test.next, test.next} {
				node := &metapb.Node{Name: name, Role: test.role, DirectoryId: process.directoryID, Address: process.address}
				require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), node))
			}
			state, isKept := syncCatalog(t, server), false
			for otherName, node := range state.Nodes {
				isKept = isKept || strings.HasPrefix(otherName, name+"~") && node.Address == test.previous.address && state.Draining[otherName]
			}
			require.Equal(t, test.isKept, isKept)
		})
	}
}

// These predecessors look like a log node that has ended and returns at another address, as each does after a restart of all pods.
func TestRegistrationKeepsACopiedOrEarlierLogNode(t *testing.T) {
	t.Parallel()
	for _, previousDirectoryID := range []string{"a", ""} {
		server := metatest.Start(t)
		for _, name := range []string{"log-0", "log-1", "log-2"} {
			for _, node := range []*metapb.Node{
				{Name: name, Role: metapb.RoleLog, DirectoryId: previousDirectoryID, Address: "127.0.0.1:1"},
				{Name: name, Role: metapb.RoleLog, DirectoryId: "a", Address: "127.0.0.2:1"},
			} {
				require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), node))
			}
		}
		state := syncCatalog(t, server)
		require.Len(t, state.ListNodeNames(metapb.RoleLog), 6)
		require.True(t, state.CanGrantAliasLease(map[string]bool{"log-0": true, "log-1": true}), "log-2 and a predecessor may still grant leases")
		require.False(t, state.CanGrantAliasLease(map[string]bool{"log-0": true, "log-1": true, "log-2": true}))
	}
}
