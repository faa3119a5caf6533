package membership

import (
	"context"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// Silence is counted in intervals of probePeers, so that neither a pause of this process nor a peer's recent arrival counts.
const (
	// A peer is silent after maxUnansweredCount intervals without an answer to a probe, which needs no disk.
	maxUnansweredCount = int(time.Second / announceInterval)
	// A peer whose disk hangs answers probes. It is silent after maxUnexchangedCount intervals without an exchange of sync counters.
	maxUnexchangedCount = 10 * maxUnansweredCount
)

type peerContact struct {
	unansweredCount, unexchangedCount int
	hasAnswered                       bool
	// receivedCounter is the highest sync counter that the peer has announced, which may not be stored yet.
	receivedCounter uint64
}

// contactTable holds a peerContact by member ID. It is safe for concurrent use.
type contactTable struct {
	mutex    sync.Mutex
	contacts map[uint64]peerContact
}

// updateContact returns the result of modify.
func (t *contactTable) updateContact(memberID uint64, modify func(*peerContact)) peerContact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.contacts == nil {
		t.contacts = map[uint64]peerContact{}
	}
	contact := t.contacts[memberID]
	modify(&contact)
	t.contacts[memberID] = contact
	return contact
}

func (t *contactTable) getContact(memberID uint64) peerContact {
	return t.updateContact(memberID, func(*peerContact) {})
}

func (t *contactTable) recordExchange(memberID, receivedCounter uint64) {
	t.updateContact(memberID, func(contact *peerContact) {
		*contact = peerContact{hasAnswered: true, receivedCounter: max(contact.receivedCounter, receivedCounter)}
	})
}

func (c peerContact) isSilent() bool {
	return c.unansweredCount > maxUnansweredCount || c.unexchangedCount > maxUnexchangedCount
}

// probePeers waits neither for a disk nor for a peer, and runs until ctx ends.
func (m *Member) probePeers(ctx context.Context, etcd *etcdserver.Member) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for ticks := time.Tick(announceInterval); ; {
		for _, member := range etcd.Server.Cluster().Members() {
			endpoint := metastore.GetMemberEndpoint(member.ClientURLs)
			if member.ID == etcd.Server.MemberID() || endpoint == "" {
				continue
			}
			m.service.contacts.updateContact(uint64(member.ID), func(contact *peerContact) { contact.unansweredCount++; contact.unexchangedCount++ })
			probes.Go(func() {
				if _, err := m.peers.getStatuses(ctx, []string{endpoint}); err == nil || isLearnerRefusal(err) {
					m.service.contacts.updateContact(uint64(member.ID), func(contact *peerContact) { contact.unansweredCount, contact.hasAnswered = 0, true })
				}
			})
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
