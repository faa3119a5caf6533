// Package membership manages a meta node's membership of the etcd cluster.
//
// A node without etcd data never creates a cluster by itself. Bootstrap tells one node to create a
// single-member cluster. Every other node joins as a learner and votes once it has caught up. So does a
// node whose disk is empty, old or corrupt: it takes a new member ID, because Raft relies on the votes and
// entries that the old ID acknowledged.
//
// A starting member passes three checks:
//
//  1. Before it starts etcd, its log and database must match their checksums, and no peer may have recorded a higher counter
//     for its disk. Otherwise it rejoins as a learner.
//  2. Before it votes, the other members must have a quorum, or too few peers may be unresponsive to have formed a quorum with
//     it. It also suffices that all peers answer except those that are recorded as absent, because a quorum had continued
//     without them for 1 s. An only voter awaits all of its --meta-endpoints. Until there is a quorum, a member with a
//     shorter log exchanges Raft messages only with the members that have the longest.
//  3. Before it serves, it must have skipped no entry, and another voter must report the same hash of the database. The same
//     check follows a leader's snapshot.
//
// An old copy of a disk can hold an outdated record of a peer's absence. A member therefore sends the returned peer no Raft
// message until enough other voters have stored a later counter of the member's disk, by which they would detect that copy.
// For the first 10 minutes of an absence, the record is a lease of 15 s. No copy can use an expired lease, so the peer can
// then return without those voters.
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

const (
	pollInterval   = 50 * time.Millisecond
	requestTimeout = 2 * time.Second
	// waitLogInterval limits how often a wait is logged.
	waitLogInterval = 10 * time.Second
	// restartStagger separates the restarts of members whose authorities change together, to keep the quorum.
	restartStagger = 3 * time.Second
)

var (
	// errMustRejoin marks evidence, found while etcd ran, that its data must not be used again.
	errMustRejoin         = errors.New("the etcd member is unusable")
	errEtcdStopped        = fmt.Errorf("%w: it stopped, as it does when it is removed from the cluster", errMustRejoin)
	errAuthoritiesChanged = errors.New("the certificate authorities have changed")
)

// Config configures a Member.
type Config struct {
	Etcd etcdserver.Config
	// DirectoryID is that of metapb.Node.
	DirectoryID string
	// Endpoints are the etcd client addresses of the meta nodes. They may include this node's.
	Endpoints []string
	// TrustsDisk is node.DiskTrust.
	TrustsDisk bool
	// RequestRestart ends the context of Start and Maintain, and starts the process again.
	RequestRestart func(reason error)
	DialOptions    []grpc.DialOption
	Logger         *slog.Logger
}

// Member keeps this node a voting etcd member. Only GetEtcd and GetSilentEndpoints may be called concurrently.
type Member struct {
	config  Config
	peers   *peerPool
	state   *stateFile
	service *service
	// etcd is nil while no member runs.
	etcd          atomic.Pointer[etcdserver.Member]
	waitLog       rate.Sometimes
	changeTimeout time.Duration
	// quorumEndpoints are those of the last quorum that findQuorum has seen.
	quorumEndpoints []string
	// electionLimit is nil unless a start has found a longer log.
	electionLimit atomic.Pointer[electionLimit]
	// silentEndpoints is the last result of checkForLaterMembers.
	silentEndpoints atomic.Pointer[[]string]
	// stopLineageWatch waits for the end of watchLineages.
	stopLineageWatch func()
}

// Start returns once this node is a caught-up, voting member of an etcd cluster that has a quorum.
func Start(ctx context.Context, config Config) (*Member, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("--meta-endpoints is required")
	}
	state := &stateFile{directory: config.Etcd.Directory}
	m := &Member{config: config, peers: newPeerPool(config.DialOptions), state: state, service: &service{name: config.Etcd.Name, state: state}}
	m.waitLog.Interval, m.service.lastEntryRead.Interval, m.service.getEtcd = waitLogInterval, lastEntryCacheDuration, m.GetEtcd
	m.service.readmitPeers, m.service.prepareRecoveredData, m.service.compareLineage = m.readmitPeers, m.prepareRecoveredData, m.compareLineage
	m.service.configuredEndpoints, m.service.requestRestart = config.Endpoints, config.RequestRestart
	m.config.Etcd.RegisterServices = func(server *grpc.Server) { metapb.RegisterMembershipServer(server, m.service) }
	m.config.Etcd.BeforeRaftStart = m.applyExclusions
	for _, step := range []func() error{m.adoptRecoveredData, state.load, state.consumeCrashReport, m.recordStoredLineage} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	var lineageWatch sync.WaitGroup
	watchContext, cancelWatch := context.WithCancel(context.WithoutCancel(ctx))
	lineageWatch.Go(func() { m.watchLineages(watchContext) })
	m.stopLineageWatch = func() {
		cancelWatch()
		lineageWatch.Wait()
	}
	if err := m.rejoinAfterFault(ctx, m.startVoter(ctx, m.inspectDisk)); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Maintain announces sync counters, defragments, and rejoins after a removal, a corruption or a change of the
// certificate authorities, until ctx ends. It calls setReady with false before each rejoin and with true after it.
func (m *Member) Maintain(ctx context.Context, setReady func(bool)) (err error) {
	for err == nil {
		err = m.runWhileEtcdRuns(ctx, m.monitorVoter)
		setReady(false)
		err = m.rejoinAfterFault(ctx, err)
		setReady(err == nil)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// GetEtcd returns the running etcd member, or nil.
func (m *Member) GetEtcd() *etcdserver.Member {
	return m.etcd.Load()
}

// Close stops the member.
func (m *Member) Close() {
	m.stopLineageWatch()
	m.stopEtcd()
	if len(m.state.getLastState().AbsenceLeases) > 0 {
		if _, err := m.state.updateState((*memberState).resolveLeasesAtStop); err != nil {
			m.config.Logger.Warn("cannot record the absent meta nodes; the next start may wait for them", "error", err)
		}
	}
	m.peers.close()
}

func (m *Member) stopEtcd() {
	m.service.phase.Store(phaseStarting)
	if etcd := m.etcd.Swap(nil); etcd != nil {
		etcd.Close()
	}
	m.service.runsEtcd.Store(false)
}

// rejoinAfterFault restarts the member for as long as err asks for that, and returns any other result.
func (m *Member) rejoinAfterFault(ctx context.Context, err error) error {
	for {
		inspect := m.inspectDisk
		switch {
		case errors.Is(err, errMustRejoin):
			inspect = func(context.Context) (diskCondition, error) { return diskUnusable, err }
		case errors.Is(err, errAuthoritiesChanged):
			m.config.Logger.Info("restarting the etcd member", "reason", err)
		default:
			return err
		}
		m.stopEtcd()
		err = m.startVoter(ctx, inspect)
	}
}

func (m *Member) startVoter(ctx context.Context, inspect func(context.Context) (diskCondition, error)) error {
	stopServing, err := m.serveWithoutEtcd()
	if err != nil {
		return err
	}
	m.electionLimit.Store(nil)
	m.service.laterMemberID.Store(0)
	condition, reason := inspect(ctx)
	learnerID, err := m.joinIfNeeded(ctx, condition, reason)
	m.service.runsEtcd.Store(true)
	stopServing()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if learnerID == 0 && condition != diskEmpty {
		defer captureCrashReport(m.state.directory)()
	}
	etcd, err := m.startEtcd(ctx, condition, learnerID)
	if err != nil {
		return err
	}
	m.etcd.Store(etcd)
	err = m.runWhileEtcdRuns(ctx, m.completeStart)
	if errors.Is(err, errEtcdStopped) && learnerID == 0 {
		// Later members can stop the old disk of an only voter before completeStart has asked for them, and the next start must know of them too.
		return cmp.Or(m.checkForLaterMembers(ctx), err)
	}
	return err
}

func (m *Member) startEtcd(ctx context.Context, condition diskCondition, learnerID uint64) (*etcdserver.Member, error) {
	config := m.config.Etcd
	switch {
	case learnerID != 0:
		m.electionLimit.Store(nil)
		return m.startLearner(ctx, learnerID)
	case condition == diskEmpty:
		config.NewCluster = true
		return etcdserver.Start(config)
	}
	etcd, err := etcdserver.Start(config)
	if errors.Is(err, etcdserver.ErrOpenFailed) {
		err = errors.Join(err, m.state.countCrashedStart())
	}
	return etcd, err
}

func (m *Member) completeStart(ctx context.Context) error {
	for _, step := range []struct {
		message string
		attempt func(context.Context) error
	}{
		{"waiting for a leader with the longest log", m.endElectionLimit},
		// Until a new member has caught up, its own member list does not show that it is a learner.
		{"waiting to catch up with an etcd quorum", m.checkCaughtUp},
		{"waiting for etcd to publish this member", m.checkPublished},
		{"waiting for the stored addresses of the members", m.checkClientURLs},
		{"correcting the replayed peer addresses", m.correctReplayedPeerURLs},
		{"waiting for a voter to confirm the copied database", m.checkLearnerHash},
		{"waiting for promotion to a voting etcd member", m.promoteLearner},
		{"waiting to apply the promotion", m.checkCaughtUp},
		{"asking for members that this disk lacks", m.checkOnlyVoterAtStart},
	} {
		if err := m.retryUntilSuccess(ctx, step.message, step.attempt); err != nil {
			return err
		}
	}
	// A slow start of etcd may have been a new absence. This read makes the peers readmit the member before it is ready.
	var readmission sync.WaitGroup
	state := m.state.getState()
	readmission.Go(func() {
		_, _ = m.peers.exchangeCounter(ctx, state.PeerEndpoints, &metapb.SyncCounter{MemberId: state.MemberID})
	})
	err := m.waitForMatchingHash(ctx)
	if readmission.Wait(); err != nil {
		return err
	}
	m.service.phase.Store(phaseVoter)
	return nil
}

// checkPublished replaces etcd's ReadyNotify, which comes 7 s late when the entry that publishes the address
// reaches a new member inside a snapshot.
func (m *Member) checkPublished(context.Context) error {
	server := m.GetEtcd().Server
	if self := server.Cluster().Member(server.MemberID()); self == nil || len(self.ClientURLs) == 0 {
		return errors.New("the member list lacks the client address of this member")
	}
	return nil
}

// checkClientURLs keeps the nodes of a copied cluster from discovering the addresses of the original.
func (m *Member) checkClientURLs(context.Context) error {
	if !m.GetEtcd().RestoreClientURLs() {
		return errors.New("the replayed member list had outdated client addresses")
	}
	return nil
}

func (m *Member) checkCaughtUp(ctx context.Context) error {
	return m.GetEtcd().Server.LinearizableReadNotify(ctx)
}

// runWhileEtcdRuns cancels task if etcd stops by itself or must restart, and then returns errEtcdStopped or errAuthoritiesChanged.
func (m *Member) runWhileEtcdRuns(ctx context.Context, task func(context.Context) error) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	etcd := m.GetEtcd()
	background.Go(func() { m.maintainExclusions(ctx, etcd) })
	go func() {
		select {
		case <-etcd.Server.StoppingNotify():
			cancel(errEtcdStopped)
		case <-etcd.AuthoritiesChanged:
			if wait.Sleep(ctx, time.Duration(etcd.GetRank())*restartStagger) == nil {
				cancel(errAuthoritiesChanged)
			}
		case <-ctx.Done():
		}
	}()
	err := task(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, errEtcdStopped) || errors.Is(cause, errAuthoritiesChanged) {
		return cause
	}
	return err
}

// serveWithoutEtcd serves the Membership service on the client address until stop is called.
func (m *Member) serveWithoutEtcd() (stop func(), err error) {
	listener, err := m.config.Etcd.Security.ListenInternal(m.config.Etcd.ClientListenAddress)
	if err != nil {
		return nil, fmt.Errorf("etcd client address: %w", err)
	}
	server := grpc.NewServer(m.config.Etcd.GetServerOptions()...)
	m.config.Etcd.RegisterServices(server)
	go func() { _ = server.Serve(listener) }()
	return func() {
		server.Stop()
		listener.Close() // Stop does not close a listener that Serve has not yet taken.
	}, nil
}

// retryUntilSuccess also ends at errMustRejoin.
func (m *Member) retryUntilSuccess(ctx context.Context, message string, attempt func(context.Context) error) error {
	var rejoinErr error
	err := pollUntilSuccess(ctx, func() error {
		err := attempt(ctx)
		if errors.Is(err, errMustRejoin) {
			rejoinErr = err
			return nil
		}
		if err != nil {
			m.waitLog.Do(func() { m.config.Logger.Info(message, "reason", err) })
		}
		return err
	})
	return cmp.Or(rejoinErr, err)
}

// pollUntilSuccess repeats attempt until it succeeds or ctx ends.
func pollUntilSuccess(ctx context.Context, attempt func() error) error {
	policy := wait.RetryPolicy{Backoff: wait.NewConstantBackoff(pollInterval)}
	return policy.Run(ctx, func(context.Context) error { return attempt() })
}
