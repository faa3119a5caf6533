package grpcapi

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

func TestEveryMethodHasPermission(t *testing.T) {
	factory := promauto.With(nil)
	api := service.New(&backend.Cluster{Metrics: backend.NewMetrics(prometheus.NewRegistry(), nil)}, nil, factory, 0)
	permissions := indexPermissions(api)
	for serviceName, info := range NewServer(api, health.NewServer(), security.Policy{}, transfer.DefaultTimeouts, nil).GetServiceInfo() {
		for _, method := range info.Methods {
			name := "/" + serviceName + "/" + method.Name
			require.NotZero(t, permissions[name], "add %s to the method table in service.go", name)
		}
	}
}
