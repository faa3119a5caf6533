package cli

import (
	"testing"

	"github.com/spf13/cobra"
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

// pflag prints the first backquoted text of a usage string as the name of the flag's value.
func TestFlagValueNamesAreSingleWords(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			valueName, _ := pflag.UnquoteUsage(flag)
			require.NotContains(t, valueName, " ", "%s --%s", commands[0].CommandPath(), flag.Name)
		})
	}
}
