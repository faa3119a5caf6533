package etcdserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
)

// peerProxy forwards TCP connections to the peer listener of a member, as a sidecar does.
type peerProxy struct {
	// stallCount is the number of calls of stallConnections.
	stallCount atomic.Int64
}

// startPeerProxy makes config advertise the proxy.
func startPeerProxy(t *testing.T, config *Config) *peerProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy, targetAddress := &peerProxy{}, config.PeerListenAddress
	config.PeerAddress = listener.Addr().String()
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				source.Close()
				continue
			}
			stallCount := proxy.stallCount.Load()
			go proxy.forwardBytes(t.Context(), source, target, stallCount)
			go proxy.forwardBytes(t.Context(), target, source, stallCount)
		}
	}()
	return proxy
}

func (p *peerProxy) forwardBytes(ctx context.Context, source, target net.Conn, initialStallCount int64) {
	defer target.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, err := source.Read(buffer)
		if p.stallCount.Load() != initialStallCount {
			<-ctx.Done()
			return
		}
		if _, writeErr := target.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}

// stallConnections leaves the established connections open, and forwards only those that are opened later.
func (p *peerProxy) stallConnections() { p.stallCount.Add(1) }

// startProxiedMembers starts two voters, whose configurations startProxy changes.
func startProxiedMembers(t *testing.T, startProxy func(*Config)) (first, second *Member) {
	firstConfig, secondConfig := newLoopbackConfig(t, "first"), newLoopbackConfig(t, "second")
	firstConfig.NewCluster = true
	startProxy(&firstConfig)
	startProxy(&secondConfig)
	first, err := Start(firstConfig)
	require.NoError(t, err)
	t.Cleanup(func() { first.Close() })
	require.NoError(t, first.WaitUntilReady(t.Context()))
	second = joinAsVoter(t, first, secondConfig)
	t.Cleanup(func() { second.Close() })
	return first, second
}

func confirmsRead(ctx context.Context, member *Member) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return member.Server.LinearizableReadNotify(ctx) == nil
}

func TestMembersReplaceConnectionsThatAProxyHasStalled(t *testing.T) {
	t.Parallel()
	var proxies []*peerProxy
	first, second := startProxiedMembers(t, func(config *Config) { proxies = append(proxies, startPeerProxy(t, config)) })
	// Without an established stream, a member sends each message in a new request.
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "both members have opened their streams", func() bool {
		return first.transport.ActivePeers() == 1 && second.transport.ActivePeers() == 1
	})
	hasQuorum := func() bool { return confirmsRead(t.Context(), first) }
	// A stream that was still being opened needs another pass.
	waittest.WaitUntil(t, time.Minute, time.Second, "the members lose their quorum", func() bool {
		time.Sleep(time.Second)
		for _, proxy := range proxies {
			proxy.stallConnections()
		}
		return !hasQuorum()
	})
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.Eventually(t, hasQuorum, 15*time.Second, 100*time.Millisecond, "the members have no quorum")
	})
}

func TestMembersOutlastAProxyThatAnswersWith403(t *testing.T) {
	t.Parallel()
	var isRefusing atomic.Bool
	var refusedMessageCount atomic.Int64
	var servers []*httptest.Server
	first, second := startProxiedMembers(t, func(config *Config) {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: config.PeerListenAddress})
		proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !isRefusing.Load() {
				proxy.ServeHTTP(writer, request)
				return
			}
			writer.WriteHeader(http.StatusForbidden)
			if request.Method == http.MethodPost {
				refusedMessageCount.Add(1)
			}
		}))
		t.Cleanup(server.Close)
		servers, config.PeerAddress = append(servers, server), server.Listener.Addr().String()
	})
	hasStopped := func(member *Member) bool {
		select {
		case <-member.Server.StoppingNotify():
			return true
		default:
			return false
		}
	}
	isRefusing.Store(true)
	for _, server := range servers {
		server.CloseClientConnections()
	}
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the proxies have refused Raft messages", func() bool {
		return refusedMessageCount.Load() >= 20 || hasStopped(first) || hasStopped(second)
	})
	isRefusing.Store(false)
	// etcd stops a member one second after the response.
	time.Sleep(3 * time.Second)
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.False(t, hasStopped(first) || hasStopped(second), "a member has stopped as if it had been removed")
	})
}

func TestMemberIgnoresTheHTTPProxyOfItsEnvironment(t *testing.T) {
	t.Parallel()
	const peerURLVariable = "VECLOG_TEST_PEER_URL"
	// net/http reads HTTP_PROXY once, so the member runs in a child process.
	if peerURL := os.Getenv(peerURLVariable); peerURL != "" {
		config := newLoopbackConfig(t, "first")
		config.NewCluster = true
		member, err := Start(config)
		require.NoError(t, err)
		defer member.Close()
		require.NoError(t, member.WaitUntilReady(t.Context()))
		learner := membership.NewMemberAsLearner("", types.MustNewURLs([]string{peerURL}), "", new(time.Now()))
		waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the learner is added", func() bool {
			_, err := member.Server.AddMember(t.Context(), *learner)
			return err == nil
		})
		_, _ = io.Copy(io.Discard, os.Stdin) // Returns when the parent closes the pipe.
		return
	}

	var peerRequestCount, proxyRequestCount atomic.Int64
	startServer := func(requestCount *atomic.Int64) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.WriteHeader(http.StatusPreconditionFailed)
		}))
		t.Cleanup(server.Close)
		return server
	}
	peer, proxy := startServer(&peerRequestCount), startServer(&proxyRequestCount)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	// net/http exempts loopback addresses and "localhost" from proxies, but not that name in upper case.
	peerURL := strings.Replace(peer.URL, "127.0.0.1", "LOCALHOST", 1)
	child.Env = append(os.Environ(), peerURLVariable+"="+peerURL, "HTTP_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
	input, err := child.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the member has sent a request", func() bool {
		return peerRequestCount.Load()+proxyRequestCount.Load() > 0
	})
	require.NoError(t, errors.Join(input.Close(), child.Wait()))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, proxyRequestCount.Load(), "requests to the proxy") })
}
