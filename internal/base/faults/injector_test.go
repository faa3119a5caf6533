package faults

import (
	"net/http/httptest"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRulesMatchPointPrefixAndSubject(t *testing.T) {
	injector := new(Injector)
	server := httptest.NewServer(injector)
	defer server.Close()
	address := server.Listener.Addr().String()

	require.NoError(t, SetRules(t.Context(), address, Rule{Point: "wal.", Subject: "0007", Action: NoSpace}))
	require.ErrorIs(t, injector.Inject(t.Context(), "wal.sync", "000007.wal"), syscall.ENOSPC)
	require.NoError(t, injector.Inject(t.Context(), "wal.sync", "000008.wal"))
	require.NoError(t, injector.Inject(t.Context(), "objectstore.put", "000007.wal"))

	require.ErrorContains(t, SetRules(t.Context(), address, Rule{Action: "unknown"}), `action is "unknown"`)
	require.NoError(t, SetRules(t.Context(), address))
	require.NoError(t, injector.Inject(t.Context(), "wal.sync", "000007.wal"))
}

func TestHangEndsOnlyWhenItsRuleIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector, hang := new(Injector), Rule{Point: "put", Action: Hang}
		injector.SetRules(hang)
		result := make(chan error, 1)
		go func() { result <- injector.Inject(t.Context(), "put", "") }()
		synctest.Wait()

		injector.SetRules(hang, Rule{Point: "get", Action: Fail})
		time.Sleep(time.Hour)
		require.Empty(t, result)

		injector.SetRules()
		require.NoError(t, <-result)
	})
}
