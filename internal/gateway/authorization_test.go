package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

func TestEveryMethodHasPermission(t *testing.T) {
	servers, err := newPublicServers(&service{}, nil, security.Policy{})
	require.NoError(t, err)
	for serviceName, info := range servers.grpc.GetServiceInfo() {
		for _, method := range info.Methods {
			name := "/" + serviceName + "/" + method.Name
			require.NotZero(t, requiredPermissions[name], "add %s to requiredPermissions in authorization.go", name)
		}
	}
}
