package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestApplyEnvironmentYieldsToFlagsAndNamesABadVariable(t *testing.T) {
	command := &cobra.Command{}
	flags := command.Flags()
	name, directory := flags.String("name", "", ""), flags.String("data-dir", "", "")
	flags.Int("log-replicas", 3, "")
	t.Setenv("VECLOG_NAME", "from-environment")
	t.Setenv("VECLOG_DATA_DIR", "/data")
	require.NoError(t, flags.Parse([]string{"--name", "from-flag"}))
	require.NoError(t, applyEnvironment(command))
	require.Equal(t, "from-flag", *name)
	require.Equal(t, "/data", *directory)

	t.Setenv("VECLOG_LOG_REPLICAS", "three")
	require.ErrorContains(t, applyEnvironment(command), `VECLOG_LOG_REPLICAS: invalid argument "three"`)
}

func TestDestructiveFlagsIgnoreTheEnvironment(t *testing.T) {
	for _, test := range []struct {
		command, flag, value string
		isApplied            bool
	}{
		{"declare-lost", "zone", "a", false}, {"node log", "zone", "a", true},
		{"declare-lost", "accept-data-loss", "true", false}, {"recover", "accept-data-loss", "true", false},
		{"restore", "accept-data-loss", "true", false}, {"restore", "collection", "photos", false},
		{"collection drop", "purge", "true", false}, {"collection drop", "yes", "true", false}, {"collection drop", "address", "a:1", true},
		{"collection promote", "force", "true", false}, {"drain", "stopped", "true", false},
		{"delete", "filter", "true", false}, {"count", "filter", "true", true},
		{"import", "ambiguous-rows", "write", false}, {"update", "set", "{}", false},
		{"snapshot create", "retention", "1h", false}, {"snapshot schedule", "retention", "1h", true},
	} {
		t.Run(test.command+" --"+test.flag, func(t *testing.T) {
			command, _, err := newRootCommand().Find(strings.Fields(test.command))
			require.NoError(t, err)
			var warnings strings.Builder
			command.SetErr(&warnings)
			t.Setenv(getVariableName(test.flag), test.value)
			require.NoError(t, command.ParseFlags(nil))
			require.NoError(t, applyEnvironment(command))
			require.Equal(t, test.isApplied, command.Flags().Lookup(test.flag).Changed)
			require.Equal(t, !test.isApplied, strings.Contains(warnings.String(), "ignoring "+getVariableName(test.flag)))
		})
	}
}

// A renamed flag would otherwise come from the environment again.
func TestEveryCommandLineFlagExists(t *testing.T) {
	var names []string
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			names = append(names, "--"+flag.Name, commands[0].Name()+" --"+flag.Name)
		})
	}
	require.Subset(t, names, commandLineFlags)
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
