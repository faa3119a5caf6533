package etcdserver

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// MemberAddresses holds the advertised host:port pairs of one member.
type MemberAddresses struct {
	Client, Peer string
}

// SetMemberAddresses changes the member list in the database of a stopped member. etcd's own MemberUpdate
// needs a quorum, which members that all have new addresses cannot form.
func SetMemberAddresses(directory string, addressesByName map[string]MemberAddresses) error {
	database, err := bbolt.Open(datadir.ToBackendFileName(directory), 0o600, &bbolt.Options{Timeout: 10 * time.Second})
	if err != nil {
		return err
	}
	err = database.Update(func(transaction *bbolt.Tx) error {
		return updateMembers(transaction.Bucket(schema.Members.Name()), addressesByName)
	})
	return errors.Join(err, database.Close())
}

// RestoreClientURLs makes the member list in memory agree with the database, and reports whether it already did. A restart
// replays old announcements into memory only, which undoes SetMemberAddresses. Repeat it until it reports true.
func (m *Member) RestoreClientURLs() (wasEqual bool) {
	stored, _ := schema.NewMembershipBackend(m.Server.Logger(), m.Server.Backend()).MustReadMembersFromBackend()
	wasEqual = true
	for _, member := range m.Server.Cluster().Members() {
		if record := stored[member.ID]; record != nil && !slices.Equal(record.ClientURLs, member.ClientURLs) {
			m.Server.Cluster().(*membership.RaftCluster).UpdateAttributes(member.ID, record.Attributes, membership.ApplyV2storeOnly)
			wasEqual = false
		}
	}
	return wasEqual
}

func updateMembers(bucket *bbolt.Bucket, addressesByName map[string]MemberAddresses) error {
	records := map[string][]byte{}
	err := bucket.ForEach(func(key, value []byte) (err error) {
		var member membership.Member
		if err := json.Unmarshal(value, &member); err != nil {
			return err
		}
		if addresses, exists := addressesByName[member.Name]; exists {
			replaceHosts(member.ClientURLs, addresses.Client)
			replaceHosts(member.PeerURLs, addresses.Peer)
			records[string(key)], err = json.Marshal(member)
		}
		return err
	})
	for key, value := range records {
		err = errors.Join(err, bucket.Put([]byte(key), value))
	}
	return err
}

func replaceHosts(urls []string, address string) {
	for index, url := range urls {
		scheme, _, _ := strings.Cut(url, "://")
		urls[index] = scheme + "://" + address
	}
}
