package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDiscardedFlagValuesAreRefused(t *testing.T) {
	for expected, commands := range map[string][][]string{
		"is repeated": {
			{"update", "photos", "a", "--set", `{"a": 1}`, "--set", `{"b": 1}`},
			{"insert", "photos", "a", "--vector", "1", "--attributes", "{}", "--attributes", "{}"},
			{"delete", "photos", "--filter", "false", "--filter", "true"},
			{"delete", "photos", "a", "--condition", "false", "--condition", "true"},
			{"count", "photos", "--filter", "false", "--filter", "true"},
		},
		"is empty": {{"delete", "photos", "a", "--condition", ""}},
	} {
		for _, arguments := range commands {
			command, flags, err := newRootCommand().Find(arguments)
			if assert.NoError(t, err) {
				assert.ErrorContains(t, command.ParseFlags(flags), expected, arguments)
			}
		}
	}
}
