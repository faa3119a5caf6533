package membership

import (
	"maps"
	"math"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
)

// A member that has recorded a peer as absent restarts without it, and therefore readmits it only once a third member can show
// the record to be old. If that third member is lost, a peer that was merely cut off could never restore the quorum. The record
// of a silent peer is therefore a lease, which the member renews while it reaches a majority.
//
// Invariant: a start relies on a lease only before its expiry, and the member readmits the peer without a witness only after
// it. Both read the clock of one boot, which no disk can turn back. Otherwise:
//
//  1. A is cut off, and C records its absence. B fails, and C's disk is copied.
//  2. A returns. C readmits it, and the two commit a change.
//  3. A fails, and C restarts from the copy. B returns, and forms a quorum with C that lacks the change.
//
// A lease does not outlast a reboot. So the record becomes permanent once a return of the peer's process is unlikely, or a
// restart of this member is certain. journal/two-intact-zones.md shows that no record can serve both cases.
//
// A start also relies on a record only once a majority has stored a later sync counter than that of every copy without it. A
// disk could otherwise return to such a copy unnoticed, commit with the peer, and then return to the copy with the record.

const (
	// absenceLeaseDuration is the time from the loss of the witness until the readmission. A crashed process must start again within it.
	absenceLeaseDuration = 15 * time.Second
	leaseRenewalInterval = time.Second
	// maxLeasedAbsence is the duration of a silence after which its record becomes permanent.
	maxLeasedAbsence = 10 * time.Minute
	// readmissionCounterStep exceeds the increments that another copy of the disk can have made without announcing them.
	readmissionCounterStep = 1 << 20
)

// absenceLease exists from the start of an absence until the peer's readmission, or until the record becomes permanent.
type absenceLease struct {
	// Endpoint is empty once the peer has returned.
	Endpoint string `json:"endpoint"`
	// UnconfirmedCounter is the sync counter that a majority must store before a start relies on the record, or zero once it has.
	UnconfirmedCounter uint64 `json:"unconfirmed_counter,omitempty"`
	// The times are since the boot with BootID. Without such a clock, the record becomes permanent with its confirmation.
	BootID     string        `json:"boot_id"`
	StartTime  time.Duration `json:"start_time_ns"`
	ExpiryTime time.Duration `json:"expiry_time_ns"`
}

// isConfirmed is false once the peer has returned.
func (l absenceLease) isConfirmed() bool { return l.Endpoint != "" && l.UnconfirmedCounter == 0 }

// listAbsentPeers returns the endpoints of the permanent and the leased records, by member ID.
func (s memberState) listAbsentPeers() map[uint64]string {
	endpoints := maps.Collect(maps.All(s.AbsentPeers))
	for id, lease := range s.AbsenceLeases {
		if lease.Endpoint != "" {
			endpoints[id] = lease.Endpoint
		}
	}
	return endpoints
}

// beginAbsence requires that a quorum without the peer has every committed entry.
func (s *memberState) beginAbsence(memberID uint64, endpoint string, now clock.BootTime) {
	if s.listAbsentPeers()[memberID] != "" {
		return
	}
	lease, isLeased := s.AbsenceLeases[memberID]
	if !isLeased {
		lease = absenceLease{BootID: now.BootID, StartTime: now.Elapsed}
		// A copy may hold the permanent record of an earlier absence. Only a witness of the counter reveals that copy, so the
		// lease has no expiry before its confirmation.
		if s.ReturnedPeers[memberID] != 0 {
			lease.ExpiryTime = math.MaxInt64
		}
	}
	s.SyncCounter = max(s.SyncCounter, s.ReturnedPeers[memberID]) + 1
	lease.Endpoint, lease.UnconfirmedCounter = endpoint, s.SyncCounter
	s.AbsenceLeases[memberID] = lease
	delete(s.ReturnedPeers, memberID)
}

// confirmAbsence requires that a majority has stored storedCounter.
func (s *memberState) confirmAbsence(memberID, storedCounter uint64, now clock.BootTime) {
	lease := s.AbsenceLeases[memberID]
	if lease.Endpoint == "" || lease.UnconfirmedCounter > storedCounter {
		return
	}
	lease.UnconfirmedCounter, lease.ExpiryTime = 0, now.Elapsed+absenceLeaseDuration
	if s.AbsenceLeases[memberID] = lease; lease.BootID == "" {
		s.makeAbsencePermanent(memberID)
	}
}

// endAbsence keeps the peer excluded until readmitPeer.
func (s *memberState) endAbsence(memberID uint64) {
	if s.listAbsentPeers()[memberID] == "" {
		return
	}
	delete(s.AbsentPeers, memberID)
	if lease, isLeased := s.AbsenceLeases[memberID]; isLeased {
		lease.Endpoint = ""
		s.AbsenceLeases[memberID] = lease
	}
	s.ReturnedPeers[memberID] = s.SyncCounter + readmissionCounterStep
}

func (s *memberState) readmitPeer(memberID uint64) {
	delete(s.ReturnedPeers, memberID)
	delete(s.AbsenceLeases, memberID)
}

// hasExpiredLease reports whether no copy of this disk can start without the peer any more.
func (s memberState) hasExpiredLease(memberID uint64, now clock.BootTime) bool {
	lease, isLeased := s.AbsenceLeases[memberID]
	return isLeased && now.Elapsed >= lease.ExpiryTime
}

// renewLeases extends the leases of the peers that are still absent.
func (s *memberState) renewLeases(now clock.BootTime) {
	for id, lease := range s.AbsenceLeases {
		if now.Elapsed-lease.StartTime >= maxLeasedAbsence {
			s.makeAbsencePermanent(id)
		} else if expiryTime := now.Elapsed + absenceLeaseDuration; lease.isConfirmed() && expiryTime-lease.ExpiryTime >= leaseRenewalInterval {
			lease.ExpiryTime = expiryTime
			s.AbsenceLeases[id] = lease
		}
	}
}

// makeAbsencePermanent does nothing unless the peer is absent under a confirmed lease.
func (s *memberState) makeAbsencePermanent(memberID uint64) {
	if lease := s.AbsenceLeases[memberID]; lease.isConfirmed() {
		s.AbsentPeers[memberID] = lease.Endpoint
		delete(s.AbsenceLeases, memberID)
	}
}

// resolveLeasesAtStop keeps the absences for the next start, however late that is.
func (s *memberState) resolveLeasesAtStop() {
	for id := range s.AbsenceLeases {
		s.makeAbsencePermanent(id)
	}
}

// resolveLeasesAtStart leaves no lease of an earlier process, because another copy of the disk may hold a later expiry.
func (s *memberState) resolveLeasesAtStart(now clock.BootTime) {
	for id, lease := range s.AbsenceLeases {
		if lease.BootID == now.BootID && now.Elapsed < lease.ExpiryTime {
			s.makeAbsencePermanent(id)
		}
		if s.AbsentPeers[id] == "" {
			s.endAbsence(id)
		}
	}
	clear(s.AbsenceLeases)
}
