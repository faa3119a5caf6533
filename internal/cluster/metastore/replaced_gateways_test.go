package metastore_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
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
		"replaced-log":           {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"b", "127.0.0.2:1"}, true},
		"moved-log":              {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, false},
		"erased-log":             {metapb.RoleLog, process{"a", "127.0.0.1:1"}, process{"b", "127.0.0.1:1"}, false},
		"moved-and-upgraded-log": {metapb.RoleLog, process{"", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, false},
		"copied-gateway":         {metapb.RoleGateway, process{"a", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, true},
		"restarted-gateway":      {metapb.RoleGateway, process{"a", "localhost:1"}, process{"a", "localhost:2"}, false},
		"replaced-old-gateway":   {metapb.RoleGateway, process{"", "127.0.0.1:1"}, process{"a", "127.0.0.2:1"}, true},
		"upgraded-gateway":       {metapb.RoleGateway, process{"", "localhost:1"}, process{"a", "localhost:1"}, false},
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

// The catalog cannot tell these predecessors from a log node that has ended and returns at another address.
func TestRegistrationKeepsACopiedOrEarlierLogNode(t *testing.T) {
	t.Parallel()
	for _, previousDirectoryID := range []string{"a", ""} {
		server := metatest.Start(t)
		for _, node := range []*metapb.Node{
			{Name: "log-0", Role: metapb.RoleLog, DirectoryId: previousDirectoryID, Address: "127.0.0.1:1"},
			{Name: "log-0", Role: metapb.RoleLog, DirectoryId: "a", Address: "127.0.0.2:1"},
		} {
			require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), node))
		}
		names := syncCatalog(t, server).ListNodeNames(metapb.RoleLog)
		knownbug.ExpectFailure(t, func(t require.TestingT) {
			require.Len(t, names, 2, "an alias switch does not wait for a log node that may still grant leases")
		})
	}
}
