package membership

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

// maxUnansweredCount intervals of probePeers without an answer make a peer silent. Unlike a duration, the count includes
// neither a pause of this process nor the time before a peer's arrival.
const maxUnansweredCount = int(time.Second / announceInterval)

type peerContact struct {
	unansweredCount int
	hasAnswered     bool
	// needsRestart is set while the peer refuses connections or reports a hung disk, unlike one that is cut off or paused.
	needsRestart bool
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
	return c.unansweredCount > maxUnansweredCount
}

// probePeers waits neither for a disk nor for a peer, and runs until ctx ends. A report of a hung disk counts as no answer.
func (m *Member) probePeers(ctx context.Context, etcd *etcdserver.Member) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for ticks := time.Tick(announceInterval); ; {
		for _, member := range etcd.Server.Cluster().Members() {
			endpoint := metastore.GetMemberEndpoint(member.ClientURLs)
			if member.ID == etcd.Server.MemberID() || endpoint == "" {
				continue
			}
			m.service.contacts.updateContact(uint64(member.ID), func(contact *peerContact) { contact.unansweredCount++ })
			probes.Go(func() {
				statuses, err := m.peers.getStatuses(ctx, []string{endpoint})
				m.service.contacts.updateContact(uint64(member.ID), func(contact *peerContact) {
					// gRPC keeps only the text of a dial error.
					contact.needsRestart = statuses[0].GetHasHungDisk() || err != nil && strings.Contains(err.Error(), syscall.ECONNREFUSED.Error())
					if err == nil && !contact.needsRestart || isLearnerRefusal(err) {
						contact.unansweredCount, contact.hasAnswered = 0, true
					}
				})
			})
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
