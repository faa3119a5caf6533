package membership

import (
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// SetAddresses stores new addresses of all meta nodes in the etcd directory of the stopped node named nodeName.
// Every meta node needs the call before any of them starts. It is safe to repeat, and skips a missing or
// corrupt database, which the node replaces when it rejoins.
func SetAddresses(directory, nodeName string, addressesByName map[string]etcdserver.MemberAddresses) error {
	if _, err := etcdserver.VerifyData(directory, etcdserver.Checksum{}); err == nil {
		if err := etcdserver.SetMemberAddresses(directory, addressesByName); err != nil {
			return err
		}
	}
	file := &stateFile{directory: directory}
	if err := file.load(); err != nil || file.getState().MemberID == 0 {
		return err
	}
	_, err := file.updateState(func(state *memberState) {
		state.PeerEndpoints, state.LearnerEndpoints, state.AbsentPeers, state.PeerURLs = nil, nil, nil, nil
		for _, name := range slices.Sorted(maps.Keys(addressesByName)) {
			if name != nodeName {
				state.PeerEndpoints = append(state.PeerEndpoints, addressesByName[name].Client)
			}
		}
	})
	return err
}
