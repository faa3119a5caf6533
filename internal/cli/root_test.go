package cli

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestApplyEnvironmentYieldsToFlagsAndNamesABadVariable(t *testing.T) {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	name, directory := flags.String("name", "", ""), flags.String("data-dir", "", "")
	flags.Int("log-replicas", 3, "")
	t.Setenv("VECLOG_NAME", "from-environment")
	t.Setenv("VECLOG_DATA_DIR", "/data")
	require.NoError(t, flags.Parse([]string{"--name", "from-flag"}))
	require.NoError(t, applyEnvironment(flags))
	require.Equal(t, "from-flag", *name)
	require.Equal(t, "/data", *directory)

	t.Setenv("VECLOG_LOG_REPLICAS", "three")
	require.ErrorContains(t, applyEnvironment(flags), `VECLOG_LOG_REPLICAS: invalid argument "three"`)
}
