package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// statefulKubectl has one pod of each role, and the broken pods for which a file exists. A wait that would time out fails.
const statefulKubectl = `#!/bin/sh
cd "$(dirname "$0")"
case "$*" in
  "get statefulsets"*updateRevision*) echo new-1 new-2 ;;
  "get statefulsets"*) echo log=3 ;;
  "get pods"*"notin (new-1,new-2)"*) echo meta-0 log-0 query-0 ;;
  "get pods"*) echo "${4##*=}-0" ;;
  get*) test -e "broken-$2" || echo True ;;
  delete*) rm -f "broken-$2"; printf '%s ' "$2" ;;
  "wait --for=jsonpath={.status.replicas}=3"*) test ! -e missing-pod ;;
  "wait --for=condition=Ready"*--selector*) test "$(echo broken-*)" = "broken-*" ;;
  "wait --for=condition=Ready"*) test ! -e "broken-$4" ;;
esac`

func TestRestartScriptReplacesBrokenPodsAndWaitsForMissingOnes(t *testing.T) {
	t.Parallel()
	for fault, expectedDeletions := range map[string]string{"broken-log-0": "log-0 meta-0 log-0 query-0 flush-0 gateway-0 ", "missing-pod": ""} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "kubectl.sh"), []byte(statefulKubectl), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, fault), nil, 0o600))
		command := exec.CommandContext(t.Context(), "bash", "-c", `kubectl() { sh "$MOCK_DIRECTORY/kubectl.sh" "$@"; }; source ../deploy/kubernetes/restart.sh`)
		command.Env = append(os.Environ(), "MOCK_DIRECTORY="+directory)
		output, err := command.CombinedOutput()
		require.Equal(t, expectedDeletions, string(output), fault)
		require.Equal(t, expectedDeletions == "", err != nil, "%s: %v", fault, err)
	}
}
