package test

import (
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestMetaNodeJoinsBesideAMemberThatAppliesNothing(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	list, err := cluster.connectEtcd("meta-0").MemberList(harness.NewContext(t))
	require.NoError(t, err)
	first := slices.MinFunc(list.Members, func(a, b *etcdserverpb.Member) int { return strings.Compare(a.PeerURLs[0], b.PeerURLs[0]) })
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, first.PeerURLs[0]+"/members", nil)
	require.NoError(t, err)
	response, err := new(http.Transport).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	members, err := io.ReadAll(response.Body)
	require.NoError(t, err)

	// Like a member with a hung disk, the mock keeps answering with that list.
	cluster.KillNodes(first.Name)
	listener, err := net.Listen("tcp", request.URL.Host)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/members", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Etcd-Cluster-ID", response.Header.Get("X-Etcd-Cluster-ID"))
		_, _ = writer.Write(members)
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: harness.Timeout}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	_, err = cluster.AddNode(harness.NewContext(t), "meta")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "error validating peerURLs")
	cluster.WaitForCrash("meta-3")
}
