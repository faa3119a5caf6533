package test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestPackageHasTheProtoFileAndNoBrokenLink(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip("requires perl")
	}
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "deploy/copy-package-files.sh", directory)
	command.Dir = ".."
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	linkPattern, targets := regexp.MustCompile(`\]\(([^):#\s]+)[)#]`), map[string]bool{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		content, err := os.ReadFile(path)
		for _, match := range linkPattern.FindAllStringSubmatch(string(content), -1) {
			_, err := os.Stat(filepath.Join(filepath.Dir(path), match[1]))
			require.NoError(t, err, path)
			targets[filepath.Base(match[1])] = true
		}
		return err
	}))
	require.Contains(t, targets, "veclog.proto")
}

func TestKubernetesPodsSpreadOverZonesAndRequestTheirStorage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("kubectl"); err != nil {
		t.Skip("kubectl is not installed")
	}
	output, err := exec.CommandContext(t.Context(), "kubectl", "kustomize", "../deploy/kubernetes").CombinedOutput()
	require.NoError(t, err, string(output))
	const roleCount = 5
	require.Equal(t, roleCount, strings.Count(string(output), "topologyKey: topology.kubernetes.io/zone"))
	require.Equal(t, roleCount, strings.Count(string(output), "VECLOG_REQUIRE_ZONE"))
	require.Contains(t, string(output), "ephemeral-storage")
}

func TestImageHasATemporaryDirectoryOnItsVolume(t *testing.T) {
	dockerfile, err := os.ReadFile("../deploy/Dockerfile")
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^ENV .*TMPDIR=(\S+)`).FindSubmatch(dockerfile)
	require.NotNil(t, match)
	require.Contains(t, string(dockerfile), "VOLUME "+string(match[1])+"\n")
}

func TestNodeRefusesToStartWithoutARequiredZone(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, singleNodeRoles)
	cluster.KillNodes("query")
	output, err := harness.RunCommand(t, append(cluster.SelectNodes("query")[0].Command[1:], "--require-zone")...)
	require.Error(t, err)
	require.Contains(t, output+err.Error(), "--zone is empty")
}
