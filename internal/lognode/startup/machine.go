// Package startup is the state machine of a log node's start. It decides whether the node resumes the replicas on its disk, and
// from when they may vote. It performs I/O only through Environment, so the simulation runs the same transitions.
//
// Invariant: a replica votes only with every entry and vote that it has acknowledged, or for a log that has them. Otherwise:
//
//  1. A and B acknowledge a write while C is down.
//  2. A fails, and B restarts from a disk that lacks the write.
//  3. B and C elect a leader, which assigns the write's position again.
//
// docs/architecture.md lists what each state guarantees.
package startup

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/verification"
)

// State is a step of the start. Its value is shown to operators.
type State string

// The states, in the order of a start with an intact disk. Up to RecordingStart, the node sends and accepts no Raft message.
const (
	OpeningStore         State = "opening its WAL"
	ClaimingName         State = "claiming its name"
	CheckingRegistration State = "checking its disk against the metadata"
	CheckingWitnesses    State = "checking its disk against its peers"
	RegisteringDisk      State = "registering its disk"
	RecordingStart       State = "recording its start"
	VerifyingReplicas    State = "comparing its replicas with their peers"
	Voting               State = "voting"
	// QuarantiningStore follows a corrupt WAL or a failed check, and leads to OpeningStore.
	QuarantiningStore State = "quarantining its WAL"
)

// Environment is the I/O of a start. Each method blocks until it is complete.
type Environment interface {
	// OpenStore creates an empty store if there is none, and loads Config.Counters from it. It may return logstore.ErrCorrupt.
	OpenStore() (*logstore.Store, error)
	// QuarantineStore closes the store and moves its files away.
	QuarantineStore(cause error) error
	// ClaimName waits while a successor has the node's name. Afterwards the node answers the checks of its peers.
	ClaimName() error
	// ReadRegistration returns what the metadata knows of the node's disk.
	ReadRegistration() (*diskcheck.Check, error)
	// AskWitnesses passes each peer's sync counter for this node to compare, possibly concurrently, and returns the first error.
	// Without one, it returns the peers that have not answered within the grace period.
	AskWitnesses(compare func(peerName string, recorded *peerpb.SyncCounter) error) (silentPeers []string, err error)
	// RegisterDisk replaces previous by disk in the metadata.
	RegisterDisk(previous, disk *metapb.LogDisk) error
	// ReadRecords returns the host once it knows all manifests, and the remaining Records.
	ReadRecords() (Records, error)
	// PutExclusions replaces the node's record in the metadata.
	PutExclusions(record *metapb.LogExclusions) error
	// ObserveTransition follows each change of the state.
	ObserveTransition(previous, next State)
}

// Records is the input of RecordingStart.
type Records struct {
	// Host has not yet used its catalog or peers.
	Host *group.Host
	// Exclusions holds the records of all log nodes by name.
	Exclusions map[string]*metapb.LogExclusions
	// FirstVersion exceeds every version that an earlier process of the node has used.
	FirstVersion uint64
}

// Config describes the starting node.
type Config struct {
	ClusterID  string
	Counters   *diskcheck.Counters
	Operations verification.Operations
	// TrustsDisk is node.DiskTrust. It treats every peer as declared lost.
	TrustsDisk bool
}

// Machine is the start of one process. Only GetState and DeclareLost may be called concurrently with its other methods.
type Machine struct {
	// Disk, Verifier and Excluder are set once RunUntilVerifying has succeeded.
	Disk     *metapb.LogDisk
	Verifier *verification.Verifier
	Excluder *verification.Excluder

	config      Config
	environment Environment
	state       atomic.Value
	// lostNodes is the set of the names that DeclareLost has received.
	lostNodes sync.Map
	store     *logstore.Store
	// check is nil before CheckingRegistration.
	check *diskcheck.Check
	// rejection is the reason for QuarantiningStore, or nil.
	rejection error
	// startCounter describes the accepted store before this process wrote to it.
	startCounter *peerpb.SyncCounter
}

var transitions = map[State]func(*Machine) (next State, err error){
	OpeningStore:         (*Machine).openStore,
	QuarantiningStore:    (*Machine).quarantineStore,
	ClaimingName:         (*Machine).claimName,
	CheckingRegistration: (*Machine).checkRegistration,
	CheckingWitnesses:    (*Machine).checkWitnesses,
	RegisteringDisk:      (*Machine).registerDisk,
	RecordingStart:       (*Machine).recordStart,
}

// NewMachine returns a machine in the state OpeningStore.
func NewMachine(config Config, environment Environment) *Machine {
	m := &Machine{config: config, environment: environment}
	m.state.Store(OpeningStore)
	return m
}

// GetState returns the current state.
func (m *Machine) GetState() State { return m.state.Load().(State) }

// DeclareLost ends the waits for nodes while they are silent. It lasts as long as the process, whose waits all concern the writes of
// earlier processes. A later start waits again, because the nodes may have returned and acknowledged more.
func (m *Machine) DeclareLost(nodeNames []string) {
	for _, name := range nodeNames {
		m.lostNodes.Store(strings.Clone(name), true)
	}
}

func (m *Machine) mayVoteWithout(peerName string) bool {
	_, isLost := m.lostNodes.Load(peerName)
	return isLost || m.config.TrustsDisk
}

func (m *Machine) setState(next State) {
	if previous := m.state.Swap(next).(State); previous != next {
		m.environment.ObserveTransition(previous, next)
	}
}

// RunUntilVerifying returns once the host may open its replicas. The caller then repeats VerifyReplicas and Excluder.RunStep.
func (m *Machine) RunUntilVerifying() error {
	for m.GetState() != VerifyingReplicas {
		next, err := transitions[m.GetState()](m)
		if err != nil {
			return err
		}
		m.setState(next)
	}
	return nil
}

// VerifyReplicas is one step of the last two states. A replica that the node creates later can lead back from Voting, because an
// earlier process may have held it too.
func (m *Machine) VerifyReplicas() {
	if isComplete := m.Verifier.RunStep(); isComplete {
		m.setState(Voting)
	} else {
		m.setState(VerifyingReplicas)
	}
}

func (m *Machine) openStore() (next State, err error) {
	switch m.store, err = m.environment.OpenStore(); {
	case errors.Is(err, logstore.ErrCorrupt) && m.rejection == nil:
		m.rejection = err
		return QuarantiningStore, nil
	case m.check != nil:
		return RegisteringDisk, err
	default:
		return ClaimingName, err
	}
}

func (m *Machine) quarantineStore() (State, error) {
	return OpeningStore, m.environment.QuarantineStore(m.rejection)
}

func (m *Machine) claimName() (State, error) {
	return CheckingRegistration, m.environment.ClaimName()
}

func (m *Machine) checkRegistration() (next State, err error) {
	if m.check, err = m.environment.ReadRegistration(); err != nil {
		return "", err
	}
	needsWitnesses, err := m.check.CompareRegistration(m.store.GetIdentity())
	if needsWitnesses {
		return CheckingWitnesses, nil
	}
	return m.concludeCheck(err)
}

func (m *Machine) checkWitnesses() (State, error) {
	start := m.check.DescribeStart(m.store.GetIdentity())
	silentPeers, err := m.environment.AskWitnesses(func(peerName string, recorded *peerpb.SyncCounter) error {
		if err := CompareLateWitness(m.config.Counters, peerName, recorded); err != nil {
			return err
		}
		return diskcheck.CompareWitness(start, peerName, recorded)
	})
	for _, name := range silentPeers {
		m.config.Counters.AddUnconfirmedStart(name, start)
	}
	return m.concludeCheck(err)
}

// CompareLateWitness returns diskcheck.ErrOldDisk if the disk was old at a start for which the peer was silent.
func CompareLateWitness(counters *diskcheck.Counters, peerName string, recorded *peerpb.SyncCounter) error {
	if start := counters.GetUnconfirmedStart(peerName); start != nil {
		if err := diskcheck.CompareWitness(start, peerName, recorded); err != nil {
			return fmt.Errorf("this disk may have lost acknowledged writes that %s saw, so the next start rebuilds its replicas from its peers: %w", peerName, err)
		}
	}
	return nil
}

func (m *Machine) concludeCheck(result error) (State, error) {
	if !errors.Is(result, diskcheck.ErrOldDisk) {
		return RegisteringDisk, result
	}
	m.check.RejectStore(m.store.GetIdentity())
	m.rejection = result
	return QuarantiningStore, nil
}

// registerDisk makes the store the node's registered disk, before it holds any new replica.
func (m *Machine) registerDisk() (State, error) {
	m.startCounter = diskcheck.GetOwnCounter(m.store)
	if m.Disk = m.check.DescribeDisk(m.store); m.Disk != m.check.Registered {
		if err := m.environment.RegisterDisk(m.check.Registered, m.Disk); err != nil {
			return "", err
		}
	}
	// An unconfirmed start must be durable before any other write raises the counter.
	if m.config.Counters.Attach(m.store); m.config.Counters.HasUnconfirmedStarts() {
		if err := m.store.Sync(); err != nil {
			return "", err
		}
	}
	if m.store.GetIdentity().ClusterID != "" {
		return RecordingStart, nil
	}
	return RecordingStart, m.store.SetClusterID(m.config.ClusterID)
}

// recordStart consumes the record of a clean stop before the node can acknowledge anything, so that a copy of the stopped
// disk cannot use it later.
func (m *Machine) recordStart() (State, error) {
	records, err := m.environment.ReadRecords()
	if err != nil {
		return "", err
	}
	host, registered, storeID := records.Host, m.check.Registered, m.startCounter.StoreId
	previous := records.Exclusions[host.GetName()]
	wasUsed := storeID == registered.GetStoreId() || storeID == registered.GetReplaced().GetStoreId()
	hasStoppedCleanly := previous.GetStoppedStoreId() == storeID && previous.GetStoppedSyncCounter() <= m.startCounter.Value
	if wasUsed && !hasStoppedCleanly {
		host.RequireVerification(m.check.PlacedIDs)
	}
	// A new store has had no disk check, and keeps every exclusion.
	hasReturned := func(name string) bool { return wasUsed && m.config.Counters.GetUnconfirmedStart(name) == nil }
	m.Verifier = verification.NewVerifier(host, m.config.Operations, records.Exclusions, records.FirstVersion, m.mayVoteWithout)
	m.Excluder = verification.NewExcluder(host, m.config.Operations, previous, records.FirstVersion, hasReturned)
	m.Excluder.AddsNoPeers = m.config.TrustsDisk
	return VerifyingReplicas, m.Excluder.StoreInitialExclusions(m.environment.PutExclusions)
}
