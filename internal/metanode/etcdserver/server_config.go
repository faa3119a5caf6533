package etcdserver

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	serverconfig "go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

const (
	// Watchers relist after a compaction, so history only has to cover their normal delay.
	historyRetention = time.Minute
	backendQuota     = 8 << 30

	heartbeatIntervalMs = 100
	electionTickCount   = 10
)

// GetPeerURL returns the URL by which other members know this one.
func (c Config) GetPeerURL() string {
	return c.buildURLs(c.PeerAddress)[0].String()
}

func (c Config) buildURLs(address string) []url.URL {
	if c.Security.IsEnabled() {
		return []url.URL{{Scheme: "https", Host: address}}
	}
	return []url.URL{{Scheme: "http", Host: address}}
}

// buildServerConfig takes the settings that veclog does not choose from the defaults of etcd's embed package.
// embed.StartEtcd itself cannot be used, because it starts Raft before its caller can exclude a peer.
func (c Config) buildServerConfig() (serverconfig.ServerConfig, error) {
	members := []string{c.Name + "=" + c.GetPeerURL()}
	for name, peerURL := range c.OtherMembers {
		members = append(members, name+"="+peerURL)
	}
	initialMembers, err := types.NewURLsMap(strings.Join(members, ","))
	if err != nil {
		return serverconfig.ServerConfig{}, fmt.Errorf("etcd peer address: %w", err)
	}
	defaults, logger := embed.NewConfig(), newLogger(c.LogOutput)
	return serverconfig.ServerConfig{
		Name: c.Name, DataDir: c.Directory, Logger: logger,
		ClientURLs: c.buildURLs(c.ClientAddress), PeerURLs: c.buildURLs(c.PeerAddress), PeerTLSInfo: c.buildPeerTLSInfo(logger),
		InitialPeerURLsMap: initialMembers, InitialClusterToken: rand.Text(), NewCluster: c.NewCluster,

		TickMs: heartbeatIntervalMs, ElectionTicks: electionTickCount, PreVote: true,
		AutoCompactionMode: embed.CompactorModePeriodic, AutoCompactionRetention: historyRetention,
		QuotaBackendBytes: backendQuota, BackendFreelistType: bbolt.FreelistMapType,
		// The strict check refuses every change for 5 s after a member connects. Members join as learners,
		// which cannot cost the quorum that the check protects.
		StrictReconfigCheck: false,
		MaxLearners:         8,

		SnapshotCount: defaults.SnapshotCount, SnapshotCatchUpEntries: defaults.SnapshotCatchUpEntries,
		MaxSnapFiles: defaults.MaxSnapFiles, MaxWALFiles: defaults.MaxWalFiles,
		InitialElectionTickAdvance: defaults.InitialElectionTickAdvance,
		MaxTxnOps:                  defaults.MaxTxnOps, MaxRequestBytes: defaults.MaxRequestBytes, MaxConcurrentStreams: defaults.MaxConcurrentStreams,
		AuthToken: defaults.AuthToken, BcryptCost: defaults.BcryptCost, TokenTTL: defaults.AuthTokenTTL,
		CompactHashCheckTime: defaults.CompactHashCheckTime, DowngradeCheckTime: defaults.DowngradeCheckTime,
		WarningApplyDuration: defaults.WarningApplyDuration, WarningUnaryRequestDuration: defaults.WarningUnaryRequestDuration,
		V2Deprecation: defaults.V2DeprecationEffective(), ServerFeatureGate: defaults.ServerFeatureGate, Metrics: defaults.Metrics,
	}, nil
}

// panicOnFatal replaces etcd's exits. A panic can be recovered, or leaves a crash report by which the next start recognizes unusable data.
var panicOnFatal = zap.WithFatalHook(zapcore.WriteThenPanic)

func newLogger(output io.Writer) *zap.Logger {
	if output == nil {
		return zap.NewNop()
	}
	encoder := zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig())
	core := zapcore.NewCore(encoder, zapcore.Lock(zapcore.AddSync(output)), zap.WarnLevel)
	return zap.New(zapcore.NewSamplerWithOptions(core, 10*time.Second, 3, 0), panicOnFatal).Named("etcd")
}
