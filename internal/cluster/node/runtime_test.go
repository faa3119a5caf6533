package node

import (
	"net/http"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

func TestDataDirectoryIsLockedUntilClose(t *testing.T) {
	config := Config{Name: "log-0", DataDirectory: t.TempDir()}
	first, err := Open(config)
	require.NoError(t, err)
	_, err = Open(config)
	require.ErrorContains(t, err, "is locked by another process")

	first.Close()
	second, err := Open(config)
	require.NoError(t, err)
	second.Close()
}

func TestAdminServerBeforeServe(t *testing.T) {
	runtime, err := Open(Config{Name: "log-0", DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer runtime.Close()
	for path, expected := range map[string]int{
		"/healthz": http.StatusOK, "/metrics": http.StatusOK, "/debug/pprof/heap": http.StatusOK, "/readyz": http.StatusServiceUnavailable,
	} {
		response, err := http.Get("http://" + runtime.AdminAddress + path)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expected, response.StatusCode, path)
	}
	require.ErrorContains(t, faults.SetRules(t.Context(), runtime.AdminAddress), "404")
}

func TestGOGCOverridesTheRoleDefault(t *testing.T) {
	const initialPercent, rolePercent = 300, 25
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(initialPercent))
	runtime := &Runtime{Config: Config{MemoryLimit: 1 << 30}}
	runtime.ConfigureGarbageCollector()
	for value, expected := range map[string]int{"": rolePercent, "300": initialPercent} {
		t.Setenv("GOGC", value)
		runtime.SetGCPercent(rolePercent)
		require.Equal(t, expected, debug.SetGCPercent(initialPercent), "GOGC=%s", value)
	}
}
