package etcdserver

import (
	"net/url"
	"strconv"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"

	"github.com/gunnarsen-visual/veclog/internal/cluster/tcp"
)

const peerSocketScanInterval = time.Second

// expireSilentPeerSockets makes each connection that etcd dials to a peer end after etcd's read timeout without a packet from
// the peer's host. It returns when the member stops.
//
// etcd 3.7 intends that timeout, but sets it in http.Transport.Dial, which the transport ignores because DialContext is set too.
// etcd dials before Start can reach that transport, so the sockets are found by their port. Without the timeout:
//
//  1. A partition drops all packets between the members for 56 s.
//  2. The sender of each Raft stream doubles its retransmission delay, and retransmits after 51 s and again after 102 s.
//  3. The receiver, which alone can open a new stream, keeps waiting. The members have no quorum until 102 s.
func (m *Member) expireSilentPeerSockets() {
	ticker := time.NewTicker(peerSocketScanInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-m.Server.StopNotify():
			return
		}
		if err := tcp.SetSilenceTimeout(m.listPeerPorts(), rafthttp.ConnReadTimeout); err != nil {
			m.Server.Logger().Warn("cannot set the timeout of the connections to other members", zap.Error(err))
		}
	}
}

// listPeerPorts returns the ports of the other members' peer URLs.
func (m *Member) listPeerPorts() (ports []int) {
	for _, member := range m.Server.Cluster().Members() {
		if member.ID == m.Server.MemberID() {
			continue
		}
		for _, peerURL := range member.PeerURLs {
			// etcd accepts only URLs with a port.
			if parsed, err := url.Parse(peerURL); err == nil {
				port, _ := strconv.Atoi(parsed.Port())
				ports = append(ports, port)
			}
		}
	}
	return ports
}
