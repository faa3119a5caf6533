// Package node provides what every role's process needs: a locked data directory, a memory limit,
// metrics, an internal gRPC server, connections to other nodes, and the cluster's metadata.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/buildinfo"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	anyLoopbackPort      = "127.0.0.1:0"
	metadataCopyFileName = "metadata-copy"
	heapBallastDivisor   = 32
	maxHeapBallast       = 128 << 20
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`)

// Runtime is the environment of one role.
type Runtime struct {
	Config
	Logger   *slog.Logger
	Registry *prometheus.Registry
	// Metrics creates metrics in Registry.
	Metrics     promauto.Factory
	Server      *grpc.Server
	Connections *rpc.Pool
	// Security opens every listener of the node.
	Security security.Policy
	// DialNode opens an authenticated socket to another node.
	DialNode func(ctx context.Context, address string) (net.Conn, error)
	// Faults is nil unless fault injection is enabled.
	Faults *faults.Injector
	// Panics contains the panics of reads.
	Panics *panics.Recorder
	// Meta and Catalog are set by ConnectMeta.
	Meta    *metastore.Store
	Catalog *metastore.Catalog
	// LacksQuorum is set while a log node has started but cannot turn ready without other nodes or a recovery.
	LacksQuorum atomic.Bool
	// LogReplicaCount is set by a meta node before Serve.
	LogReplicaCount int
	// PurgeDelay is set by a flush node before Serve.
	PurgeDelay time.Duration
	// HasStartProbe is set by a flush or query node before Serve. It is bucket.HasStartProbe for the node's object store.
	HasStartProbe func(ctx context.Context, id string) (bool, error)
	// RequestRestart stops the role and starts its process again. It does not block. The command sets it before the role runs.
	RequestRestart func(reason error)
	// Registration is set by Serve.
	Registration *metastore.Registration
	// DirectoryID identifies DataDirectory.
	DirectoryID string

	dialOptions []grpc.DialOption
	ready       atomic.Bool
	cleanups    []func()
	checks      healthChecks
	// sideSocketFallbacks maps a node name to a *sidesocket.Fallback.
	sideSocketFallbacks sync.Map
	// heapBallast is never touched, so it takes no physical memory. It raises the garbage collector's
	// target, which for a small heap would start dozens of cycles a second (journal/write-path-batching.md).
	heapBallast []byte
}

// Open locks the data directory, applies the memory limit and starts the admin server.
func Open(config Config) (*Runtime, error) {
	if !namePattern.MatchString(config.Name) {
		return nil, fmt.Errorf("--name is %q, expected a match of %s", config.Name, namePattern)
	}
	if config.RequiresZone && config.Zone == "" {
		return nil, errors.New("--zone is empty, but --require-zone is set")
	}
	config.ListenAddress = cmp.Or(config.ListenAddress, anyLoopbackPort)
	config.AdminAddress = cmp.Or(config.AdminAddress, anyLoopbackPort)
	r := &Runtime{
		Config:   config,
		Logger:   slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", config.Name),
		Registry: prometheus.NewRegistry(),
	}
	getIdentity := func() rpc.Identity { return r.GetIdentity(r.Name) }
	getVersion := func() feature.Version { return r.Catalog.GetState().FeatureVersion }
	r.Server = grpc.NewServer(append(rpc.ServerOptions(), rpc.RejectMisdirectedCalls(getIdentity, getVersion)...)...)
	r.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	r.Metrics = promauto.With(r.Registry)
	r.Metrics.NewGauge(prometheus.GaugeOpts{
		Name: "veclog_build_info", Help: "Always 1. The label is the version of the node's executable.", ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
	}).Set(1)
	r.Panics = panics.NewRecorder(r.Name, r.Logger, r.Metrics)
	if config.FaultInjection {
		r.Faults = new(faults.Injector)
	}
	for _, step := range []func() error{r.openSecurity, r.lockDataDirectory, r.loadDirectoryID, r.resolveMemoryLimit, r.serveAdmin} {
		if err := step(); err != nil {
			r.Close()
			return nil, err
		}
	}
	r.Connections = rpc.NewPool(append([]grpc.DialOption{rpc.WithMemoryLimit(int64(r.MemoryLimit))}, r.dialOptions...)...)
	r.addCleanup(r.Connections.Close)
	return r, nil
}

func (r *Runtime) lockDataDirectory() error {
	if r.DataDirectory == "" {
		return errors.New("--data-dir is required")
	}
	if err := disk.CreateDirectory(r.DataDirectory); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(r.DataDirectory, "LOCK"))
	locked, err := lock.TryLock()
	if err != nil {
		return err
	}
	if !locked {
		return fmt.Errorf("data directory %s is locked by another process", r.DataDirectory)
	}
	r.addCleanup(func() { lock.Close() })
	return nil
}

func (r *Runtime) resolveMemoryLimit() error {
	if r.MemoryLimit == 0 {
		size, err := DetectMemory()
		if err != nil {
			return err
		}
		r.MemoryLimit = ChooseMemoryLimit(r.Role, size)
	}
	r.Metrics.NewGauge(prometheus.GaugeOpts{
		Name: "veclog_memory_limit_bytes", Help: "The node's memory limit.",
	}).Set(float64(r.MemoryLimit))
	return nil
}

// ConfigureGarbageCollector applies the memory limit to the whole process, which must run only this node.
func (r *Runtime) ConfigureGarbageCollector() {
	debug.SetMemoryLimit(int64(r.MemoryLimit))
	r.heapBallast = make([]byte, min(r.MemoryLimit/heapBallastDivisor, maxHeapBallast))
}

// SetGCPercent sets the role's default for the GOGC variable. It does nothing before ConfigureGarbageCollector.
func (r *Runtime) SetGCPercent(percent int) {
	if r.heapBallast != nil && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// ConnectMeta blocks until it has read the cluster's metadata.
func (r *Runtime) ConnectMeta(ctx context.Context) error {
	if len(r.MetaEndpoints) == 0 {
		return errors.New("--meta-endpoints is required")
	}
	config := metastore.Config{Endpoints: r.MetaEndpoints, DialOptions: r.dialOptions, Logger: r.Logger, OnRecovery: r.RequestRestart}
	switch r.Role {
	case metapb.RoleLog:
		config.LocalCopyPath, config.LogNodeName = filepath.Join(r.DataDirectory, metadataCopyFileName), r.Name
	case metapb.RoleGateway, metapb.RoleFlush:
		config.ReadLogHistory = r.readLogHistory
	}
	store, err := metastore.Open(ctx, config)
	if err != nil {
		return err
	}
	r.addCleanup(func() { store.Close() })
	r.Meta = store
	r.registerMetadataMetrics()
	if r.Catalog, err = store.OpenCatalog(ctx); err != nil {
		return err
	}
	return r.Catalog.UpgradeStoppedCluster(metastore.SkipConfirmation(ctx), r.Name)
}

// Serve starts Server in the background, registers the node and reports it ready.
func (r *Runtime) Serve() error {
	err := r.ServeUnready()
	r.SetReady(err == nil)
	return err
}

// ServeUnready is Serve for a role that calls SetReady later.
func (r *Runtime) ServeUnready() error {
	nodepb.RegisterMonitorServer(r.Server, &monitorService{runtime: r})
	listener, err := r.Security.ListenInternal(r.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen-address: %w", err)
	}
	if r.AdvertiseAddress == "" && listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		listener.Close()
		return fmt.Errorf("--advertise-address is required when --listen-address is %s", r.ListenAddress)
	}
	r.AdvertiseAddress = cmp.Or(r.AdvertiseAddress, listener.Addr().String())
	go func() {
		if err := r.Server.Serve(listener); err != nil {
			r.SetReady(false)
			r.Logger.Error("gRPC server stopped", "error", err)
		}
	}()
	r.addCleanup(r.Server.Stop)

	registration, cancel := context.WithCancel(context.Background())
	r.addCleanup(cancel)
	r.Registration = r.Meta.RegisterNode(registration, &metapb.Node{
		Name: r.Name, Role: r.Role, Address: r.AdvertiseAddress, AdminAddress: r.AdminAddress, Zone: r.Zone, Capacity: uint32(r.Capacity),
		AddressGeneration: r.AddressGeneration, MemoryLimitBytes: int64(r.MemoryLimit), FeatureVersion: uint32(feature.Latest),
		Version: buildinfo.GetVersion(), LogReplicaCount: uint32(r.LogReplicaCount), DirectoryId: r.DirectoryID, PurgeDelayNs: int64(r.PurgeDelay),
	})
	r.delayReadinessUntilResolved(registration)
	r.Logger.Info("serving", "role", r.Role, "address", r.AdvertiseAddress, "admin_address", r.AdminAddress, "memory_limit", r.MemoryLimit)
	return nil
}

// SetReady sets the result of /readyz.
func (r *Runtime) SetReady(ready bool) { r.ready.Store(ready) }

// Connect returns the shared connection to the node named nodeName.
func (r *Runtime) Connect(nodeName string) (*grpc.ClientConn, error) {
	registration := r.FindRegistration(r.Catalog.GetState(), nodeName)
	if registration == nil {
		return nil, fmt.Errorf("node %q is not registered", nodeName)
	}
	return r.Connections.GetForDirectory(r.GetIdentity(nodeName), registration.Address, registration.DirectoryId)
}

// FindRegistration returns the record of the node named nodeName, or nil if it has no address that may be dialed.
func (r *Runtime) FindRegistration(state *metastore.CatalogState, nodeName string) *metapb.Node {
	if registration := state.Nodes[nodeName]; registration.GetAddressGeneration() >= r.AddressGeneration {
		return registration
	}
	return nil
}

// GetIdentity returns the identity of this cluster's node named nodeName.
func (r *Runtime) GetIdentity(nodeName string) rpc.Identity {
	return rpc.Identity{ClusterID: r.Catalog.GetState().ClusterID, NodeName: nodeName}
}

func (r *Runtime) addCleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

// Close stops the servers, closes the connections and unlocks the data directory.
func (r *Runtime) Close() {
	r.SetReady(false)
	for _, cleanup := range slices.Backward(r.cleanups) {
		cleanup()
	}
	r.cleanups = nil
}
