package etcdserver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/tcp"
)

// A socket that drops every packet stands for a connection whose next retransmission is minutes away. New connections work.
func TestMembersReplaceSilentPeerConnections(t *testing.T) {
	firstConfig, secondConfig := newLoopbackConfig(t, "first"), newLoopbackConfig(t, "second")
	firstConfig.NewCluster = true
	first, err := Start(firstConfig)
	require.NoError(t, err)
	defer first.Close()
	require.NoError(t, first.WaitUntilReady(t.Context()))
	second := joinAsVoter(t, first, secondConfig)
	defer second.Close()
	hasQuorum := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return first.Server.LinearizableReadNotify(ctx) == nil
	}
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the members have a quorum", hasQuorum)

	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	// A stream that was still being opened needs another pass.
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the members lose their quorum", func() bool {
		descriptors, err := tcp.ListSockets(append(first.listPeerPorts(), second.listPeerPorts()...))
		require.NoError(t, err)
		for _, descriptor := range descriptors {
			_ = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll) // The socket may have been closed.
		}
		return !hasQuorum()
	})
	// etcd's own keepalive probes end such a connection after 165 s.
	waittest.WaitUntil(t, time.Minute, 100*time.Millisecond, "the members have a quorum again", hasQuorum)
}
