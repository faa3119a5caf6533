package test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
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

func TestOneOfTwoMetaNodesRejoinsWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{MetaNodeCount: 1})
	_, err := cluster.AddNode(harness.NewContext(t), "meta")
	require.NoError(t, err)
	cluster.putIntactValue()
	cluster.KillNodes("meta-1")
	directory, copyDirectory := cluster.getEtcdDirectory("meta-1"), filepath.Join(cluster.DataDirectory, "copy")
	require.NoError(t, os.Rename(directory, copyDirectory))
	cluster.launchNodes("meta-1")

	ctx, cancel := context.WithTimeout(t.Context(), metaStartDuration)
	defer cancel()
	etcd := cluster.connectEtcd("meta-0")
	err = wait.PollUntil(ctx, 100*time.Millisecond, func() bool {
		_, err := etcd.Put(clientv3.WithRequireLeader(ctx), probeKey, intactValue)
		return err == nil
	})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, "meta-0 has every committed change") })

	cluster.KillNodes("meta-1")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(copyDirectory, directory))
	cluster.launchNodes("meta-1")
	cluster.requireIntactValue("meta-0", "meta-1")
}
