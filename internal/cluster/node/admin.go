package node

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

const (
	adminHeaderTimeout = 10 * time.Second
	unreadyPrefix      = "not ready: "
)

// ErrNoQuorum is the result of a readiness check of a log node that cannot serve without other nodes or a recovery.
var ErrNoQuorum = errors.New("a log group has no quorum")

// NoQuorumMessage is the body of /readyz for ErrNoQuorum, and while Runtime.LacksQuorum is set.
var NoQuorumMessage = unreadyPrefix + ErrNoQuorum.Error()

// ErrLoadFailed is wrapped by the result of a readiness check of a query node that has failed to load a shard.
var ErrLoadFailed = errors.New("a shard cannot be loaded")

// LoadFailedMessage begins the body of /readyz for ErrLoadFailed.
var LoadFailedMessage = unreadyPrefix + ErrLoadFailed.Error()

// serveAdmin starts the HTTP server of metrics, health checks and profiles.
func (r *Runtime) serveAdmin() error {
	listener, err := r.Security.ListenAdmin(r.AdminAddress)
	if err != nil {
		return fmt.Errorf("--admin-address: %w", err)
	}
	r.AdminAddress = listener.Addr().String()

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", r.Security.RequirePermission(security.Read, promhttp.HandlerFor(r.Registry, promhttp.HandlerOpts{})))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", r.serveReadiness)
	debug := http.NewServeMux()
	mux.Handle("/debug/", r.Security.RequirePermission(security.Admin, debug))
	debug.HandleFunc("GET /debug/pprof/", pprof.Index)
	debug.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	debug.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	if r.Faults != nil {
		debug.Handle("PUT "+faults.Path, r.Faults)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: adminHeaderTimeout}
	go func() { r.Logger.Debug("admin server stopped", "error", server.Serve(listener)) }()
	r.addCleanup(func() { server.Close() })
	return nil
}

func (r *Runtime) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if r.LacksQuorum.Load() {
		http.Error(writer, NoQuorumMessage, http.StatusServiceUnavailable)
		return
	}
	if !r.ready.Load() || r.isDrainedGateway() {
		http.Error(writer, "not ready", http.StatusServiceUnavailable)
		return
	}
	if err := r.runReadinessChecks(request.Context()); err != nil {
		http.Error(writer, unreadyPrefix+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}
