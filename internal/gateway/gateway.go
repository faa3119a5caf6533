// Package gateway serves the public API over gRPC and HTTP/JSON. It validates requests, routes writes to the
// shard logs, and fans reads out to query nodes. It has no durable state.
//
// A request enters through grpcapi or httpapi, which use admission, decode and encode, and runs in service. That
// package reads through fanout and status, and reaches the cluster through backend.
package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/pflag"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"

	"github.com/gunnarsen-visual/veclog/internal/base/goroutinepool"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/searchstream"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/grpcapi"
	"github.com/gunnarsen-visual/veclog/internal/gateway/httpapi"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

const (
	// Several classes of requests, each of which may occupy a few times its bytes once decoded, share the memory limit.
	inFlightMemoryDivisor   = 16
	defaultMaxInFlightBytes = 512 << 20
	minRecallCPUShare       = 0.001
	// shutdownTimeout lets a request with the default timeout finish.
	shutdownTimeout = service.DefaultTimeout + time.Second
)

// Config holds the settings of a gateway.
type Config struct {
	GRPCAddress, HTTPAddress string
	// HTTPAllowedHosts lists the public DNS names under which the HTTP API may be reached without TLS.
	HTTPAllowedHosts []string
	// MaxInFlightBytes applies to each class of requests. Zero derives it from the memory limit.
	MaxInFlightBytes  node.ByteSize
	DropRetention     time.Duration
	RecallCPUShare    float64
	SlowCallThreshold time.Duration
}

// DefaultConfig returns the default settings.
func DefaultConfig() Config {
	return Config{HTTPAddress: "127.0.0.1:7400", GRPCAddress: "127.0.0.1:7401", DropRetention: 24 * time.Hour, RecallCPUShare: 0.03, SlowCallThreshold: time.Second}
}

// RegisterFlags binds every field to a flag.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.GRPCAddress, "grpc-address", c.GRPCAddress, "address of the public gRPC API")
	flags.StringVar(&c.HTTPAddress, "http-address", c.HTTPAddress, "address of the public HTTP/JSON API")
	flags.StringSliceVar(&c.HTTPAllowedHosts, "http-allowed-hosts", c.HTTPAllowedHosts,
		"public DNS names to accept in the Host header without TLS; others are refused to prevent DNS rebinding")
	flags.DurationVar(&c.DropRetention, "drop-retention", c.DropRetention, "time for which a collection that is dropped through this gateway can be brought back")
	flags.Float64Var(&c.RecallCPUShare, "recall-cpu-share", c.RecallCPUShare, "share of one core of each query node that all gateways together spend on measuring recall (0: neither measure nor correct it)")
	flags.DurationVar(&c.SlowCallThreshold, "slow-call-threshold", c.SlowCallThreshold, "log the calls that take longer than this, at a limited rate")
	flags.Var(&c.MaxInFlightBytes, "max-in-flight-bytes",
		"limit on the bytes in flight for each class of requests, such as inserts or searches, besides one oversized request (default: 1/16 of --memory-limit, at most 512MiB)")
}

// Run serves until ctx ends, then finishes the requests in flight.
func Run(ctx context.Context, runtime *node.Runtime, config Config) error {
	if config.DropRetention <= 0 {
		return fmt.Errorf("--drop-retention is %s, expected a positive duration", config.DropRetention)
	}
	if !(config.RecallCPUShare == 0 || config.RecallCPUShare >= minRecallCPUShare && config.RecallCPUShare <= 1) {
		return fmt.Errorf("--recall-cpu-share is %v, expected 0, or %v to 1", config.RecallCPUShare, minRecallCPUShare)
	}
	if config.SlowCallThreshold < 0 {
		return fmt.Errorf("--slow-call-threshold is %s, expected 0 or a positive duration", config.SlowCallThreshold)
	}
	grpcListener, err := runtime.Security.ListenPublic(config.GRPCAddress, "h2")
	if err != nil {
		return fmt.Errorf("--grpc-address: %w", err)
	}
	defer grpcListener.Close()
	httpListener, err := runtime.Security.ListenPublic(config.HTTPAddress, "http/1.1")
	if err != nil {
		return fmt.Errorf("--http-address: %w", err)
	}
	defer httpListener.Close()
	if err := runtime.ConnectMeta(ctx); err != nil {
		return err
	}
	log := logclient.New(runtime)
	defer log.Close()
	maxInFlightBytes := cmp.Or(config.MaxInFlightBytes, min(runtime.MemoryLimit/inFlightMemoryDivisor, defaultMaxInFlightBytes))
	searchStreams := searchstream.Pool{AddSideSockets: runtime.AddSideSockets}
	cluster := &backend.Cluster{
		NodeName: runtime.Name, Catalog: runtime.Catalog, Store: runtime.Meta, Log: log, Clocks: log.GetClocks(), Logger: runtime.Logger, Panics: runtime.Panics,
		Collections:   backend.NewCollectionCache(runtime.Catalog, backend.NewAliasesRevisionReader(runtime.Catalog, log.GetConnection)),
		Metrics:       backend.NewMetrics(runtime.Registry, runtime.Catalog),
		SnapshotStore: metastore.SnapshotStore{Catalog: runtime.Catalog}, DropRetention: config.DropRetention,
		RecallMeter: recallmeter.New(recallmeter.Config{
			Catalog: runtime.Catalog, UpdateIndex: runtime.Meta.UpdateIndex, CPUShare: config.RecallCPUShare, Logger: runtime.Logger, Metrics: runtime.Metrics,
		}),
		CallNode: func(ctx context.Context, nodeName string, call func(context.Context, grpc.ClientConnInterface) error) error {
			return relay.CallNode(ctx, runtime, nodeName, call)
		},
		Connect: func(nodeName string) (grpc.ClientConnInterface, error) {
			connection, err := runtime.Connect(nodeName)
			return searchStreams.WrapConnection(nodeName, connection), err
		},
	}
	cluster.Collections.ProcessLease = backend.NewProcessLease(runtime.Catalog, log)
	reader := fanout.NewReader(cluster, goroutinepool.New(ctx), time.Now().Add(fanout.MaxStaleness))
	api := service.New(cluster, reader, runtime.Metrics, int64(maxInFlightBytes))
	api.EnableSlowCallLog(config.SlowCallThreshold)
	servers, err := newPublicServers(api, config.HTTPAllowedHosts, runtime.Security, transfer.DefaultTimeouts)
	if err != nil {
		return err
	}
	runtime.AddHealthReporter(api.ReportOutcomes)
	runtime.ReportUnreachableNodes(metapb.RoleLog, metapb.RoleQuery, metapb.RoleFlush)
	gatewaypb.RegisterGatewayServer(runtime.Server, &peerService{collections: cluster.Collections, calls: cluster.Metrics.Calls, recallMeter: cluster.RecallMeter})
	if err := registerGateway(ctx, runtime); err != nil {
		return err
	}
	go api.Writer.DetectPauses(ctx)
	go cluster.RecallMeter.Run(ctx, api.RecallSearcher)
	go cluster.Collections.RenewAliasLease(ctx)
	go cluster.Collections.ProcessLease.RunRenewals(ctx)
	go runtime.Catalog.WithdrawAliasAnnouncements(ctx)
	go api.MonitorWriteStates(ctx)
	go monitorIsolation(ctx, cluster, servers.health)
	runtime.Logger.Info("serving the public API", "grpc_address", grpcListener.Addr(), "http_address", httpListener.Addr())
	defer context.AfterFunc(ctx, func() { runtime.SetReady(false) })()
	return servers.serve(ctx, grpcListener, httpListener)
}

// registerGateway returns once every change of the catalog is either in the gateway's copy or will fence the gateway.
func registerGateway(ctx context.Context, runtime *node.Runtime) error {
	if err := runtime.ServeUnready(); err != nil {
		return err
	}
	if err := runtime.Registration.WaitUntilStored(ctx); err != nil {
		return err
	}
	_, err := runtime.Catalog.Sync(metastore.SkipConfirmation(ctx))
	runtime.SetReady(err == nil)
	return err
}

// publicServers holds the two transports of one service.
type publicServers struct {
	api      *service.Service
	grpc     *grpc.Server
	http     *http.Server
	health   *health.Server
	draining chan<- struct{}
}

func newPublicServers(api *service.Service, allowedHosts []string, policy security.Policy, timeouts transfer.Timeouts) (*publicServers, error) {
	httpServer, err := httpapi.NewServer(api, policy, timeouts, allowedHosts)
	if err != nil {
		return nil, err
	}
	healthServer, draining := health.NewServer(), make(chan struct{})
	return &publicServers{api, grpcapi.NewServer(api, healthServer, policy, timeouts, draining), httpServer, healthServer, draining}, nil
}

// serve blocks until ctx ends or a listener fails, and then until the requests in flight have finished.
func (s *publicServers) serve(ctx context.Context, grpcListener, httpListener net.Listener) error {
	serveErrors := make(chan error, 2)
	go func() { serveErrors <- s.grpc.Serve(grpcListener) }()
	go func() { serveErrors <- s.http.Serve(httpListener) }()
	defer s.shutDown()
	select {
	case err := <-serveErrors:
		return fmt.Errorf("serve the public API: %w", err)
	case <-ctx.Done():
		return nil
	}
}

func (s *publicServers) shutDown() {
	s.health.Shutdown()
	close(s.draining)
	s.api.EndLongPolls()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	context.AfterFunc(ctx, s.grpc.Stop)
	var servers sync.WaitGroup
	servers.Go(s.grpc.GracefulStop)
	if s.http.Shutdown(ctx) != nil {
		s.http.Close()
	}
	servers.Wait()
}
