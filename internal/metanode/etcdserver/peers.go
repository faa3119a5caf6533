package etcdserver

import (
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// getTransport reads a private field. EtcdServer.CutPeer cannot replace it: on a member that joined in this process,
// a second call, or a stop without MendPeer, panics.
func getTransport(server *etcdserver.EtcdServer) *rafthttp.Transport {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("transport")
	return (*(*rafthttp.Transporter)(field.Addr().UnsafePointer())).(*rafthttp.Transport)
}

// ExcludePeers drops the Raft messages to the members for which isExcluded holds, and sends those to all others.
// A leader's snapshot resets that, so the call must be repeated.
func (m *Member) ExcludePeers(isExcluded func(memberID uint64) bool) {
	for _, member := range m.Server.Cluster().Members() {
		if peer, exists := m.transport.Get(member.ID).(rafthttp.Pausable); exists && isExcluded(uint64(member.ID)) {
			peer.Pause()
		} else if exists {
			peer.Resume()
		}
	}
}
