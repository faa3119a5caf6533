package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// openSecurity sets Security and the dialer of all connections to other nodes.
func (r *Runtime) openSecurity() (err error) {
	if r.Security, err = security.Open(r.SecurityConfig); err != nil {
		return err
	}
	r.DialNode = r.Security.DialNode
	if r.Faults != nil {
		r.DialNode = r.Security.WrapDialer(r.Faults.Dial)
	}
	r.dialOptions = append(r.dialOptions, grpc.WithContextDialer(r.DialNode))
	if r.SecurityConfig.Insecure {
		r.Logger.Warn("--insecure is set: anyone who can reach this node can read, change and delete its data")
	}
	if !r.Security.IsEnabled() {
		return nil
	}
	r.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "veclog_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first of the node's certificates expires.",
	}, func() float64 { return float64(r.Security.GetExpiry().Unix()) })
	ctx, cancel := context.WithCancel(context.Background())
	r.addCleanup(cancel)
	go r.Security.ReloadPeriodically(ctx, r.Logger)
	return nil
}
