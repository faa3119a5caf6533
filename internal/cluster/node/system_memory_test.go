package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDetectedMemoryHonorsMemoryHigh(t *testing.T) {
	sizeWithoutCgroup, err := detectMemory(t.TempDir())
	require.NoError(t, err)
	for name, test := range map[string]struct {
		cgroup, mountRoot string
		valuesByDirectory map[string]string
		expected          ByteSize
	}{
		"own cgroup":       {"0::/slice/unit", "/", map[string]string{"slice": "max", "slice/unit": "4096", "slice/other": "1"}, 4096},
		"lower ancestor":   {"0::/slice/unit", "/", map[string]string{"slice": "4096", "slice/unit": "8192"}, 4096},
		"cgroup namespace": {"0::/", "/", map[string]string{".": "4096"}, 4096},
		"mounted subtree":  {"0::/pod/container", "/pod", map[string]string{"container": "4096"}, 4096},
		"other subtree":    {"0::/slice", "/pod", map[string]string{".": "4096"}, sizeWithoutCgroup},
		"no limit":         {"0::/slice", "/", map[string]string{"slice": "max"}, sizeWithoutCgroup},
		"above the memory": {"0::/slice", "/", map[string]string{"slice": "9000000000000000000"}, sizeWithoutCgroup},
		"version 1":        {"4:memory:/slice", "/", map[string]string{"slice": "4096"}, sizeWithoutCgroup},
	} {
		procDirectory, mountPoint := t.TempDir(), t.TempDir()
		writeFile := func(path, line string) {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, []byte(line+"\n"), 0o600))
		}
		writeFile(filepath.Join(procDirectory, "7", "cgroup"), test.cgroup)
		writeFile(filepath.Join(procDirectory, "7", "mountinfo"), fmt.Sprintf("30 20 0:26 %s %s rw shared:4 - cgroup2 cgroup2 rw", test.mountRoot, mountPoint))
		require.NoError(t, os.Symlink("7", filepath.Join(procDirectory, "self")))
		for directory, value := range test.valuesByDirectory {
			writeFile(filepath.Join(mountPoint, directory, "memory.high"), value)
		}
		size, err := detectMemory(procDirectory)
		require.NoError(t, err)
		require.Equal(t, test.expected, size, name)
	}
}
