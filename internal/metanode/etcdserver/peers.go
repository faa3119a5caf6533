package etcdserver

import (
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// getRaftField reads a field of the private Raft state of server. It panics if etcd changes its name or type.
func getRaftField[T any](server *etcdserver.EtcdServer, name string) T {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName(name)
	return *reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// GetAcknowledgedIndexes returns, by member ID, the last entry that each member has acknowledged. It is empty unless this member leads.
func (m *Member) GetAcknowledgedIndexes() map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	for id, progress := range m.raftNode.Status().Progress {
		indexes[id] = progress.Match
	}
	return indexes
}

// ExcludePeers drops the Raft messages to the members for which isExcluded holds, and sends those to all others.
// A leader's snapshot resets that, so the call must be repeated. EtcdServer.CutPeer cannot do this: on a member that joined
// in this process, a second call, or a stop without MendPeer, panics.
func (m *Member) ExcludePeers(isExcluded func(*membership.Member) bool) {
	for _, member := range m.Server.Cluster().Members() {
		if peer, exists := m.transport.Get(member.ID).(rafthttp.Pausable); exists && isExcluded(member) {
			peer.Pause()
		} else if exists {
			peer.Resume()
		}
	}
}
