package logcluster

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/startup"
)

// startEnvironment implements startup.Environment. Its calls take no time.
type startEnvironment struct{ *logNode }

func (e startEnvironment) OpenStore() (store *logstore.Store, err error) {
	e.wal = &simulatedWAL{process: &e.process, volume: e.machine.volume}
	if e.store, err = logstore.Recover(e.wal.replay); err != nil {
		return nil, err
	}
	return e.store, e.counters.Load(e.store.GetMetadata(), e.machine.name)
}

func (e startEnvironment) QuarantineStore(cause error) error {
	e.TraceEvent("%s: quarantine: %v", e.machine.name, cause)
	e.machine.volume = e.createVolume()
	return nil
}

func (startEnvironment) ClaimName() error { return nil }

func (e startEnvironment) ReadRegistration() (*diskcheck.Check, error) {
	return &diskcheck.Check{Registered: e.machine.registered, SyncCounter: e.machine.registeredCounter, PlacedIDs: []uint64{collectionID}}, nil
}

func (e startEnvironment) AskWitnesses(compare func(string, *peerpb.SyncCounter) error) (silentPeers []string, err error) {
	for _, other := range e.machines {
		if witness := e.machine.findWitness(other.name); witness != nil {
			if err := compare(other.name, witness.counters.Get(e.machine.name)); err != nil {
				return nil, err
			}
		} else if other != e.machine {
			silentPeers = append(silentPeers, other.name)
		}
	}
	return silentPeers, nil
}

func (e startEnvironment) RegisterDisk(_, disk *metapb.LogDisk) error {
	e.RecordBranchIf(disk.Generation <= disk.HighestEarlierGeneration, branchReinstatedDisk)
	e.machine.registered, e.machine.registeredCounter = disk, e.store.GetIdentity().SyncCounter
	return nil
}

func (e startEnvironment) ReadRecords() (startup.Records, error) {
	config := e.parameters.host
	config.Name, config.Seed = e.machine.name, e.Random.Uint64()
	e.host, e.tasks = group.NewHost(config, environment{e.logNode}), make([][]func(), config.WorkerCount)
	records := startup.Records{Host: e.host, Exclusions: map[string]*metapb.LogExclusions{}, FirstVersion: e.machine.exclusions.GetVersion() + 1<<24}
	for _, m := range e.machines {
		records.Exclusions[m.name] = m.exclusions
	}
	return records, nil
}

func (e startEnvironment) PutExclusions(record *metapb.LogExclusions) error {
	e.machine.exclusions = record
	return nil
}

func (e startEnvironment) ObserveTransition(previous, next startup.State) {
	e.TraceEvent("%s: %s", e.machine.name, next)
	if next == startup.QuarantiningStore {
		isRegistered := e.machine.volume.storeID == e.machine.registered.GetStoreId()
		e.RecordBranchIf(previous == startup.CheckingRegistration, branchOldByMetadata)
		e.RecordBranchIf(previous == startup.CheckingWitnesses && isRegistered, branchOldByWitness)
		e.RecordBranchIf(previous == startup.CheckingWitnesses && !isRegistered, branchRefusedReinstatement)
	}
}
