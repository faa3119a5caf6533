package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// singleValueFlagNames are the flags that select rows or hold their content. Of any other flag, a later value overrides an earlier one.
var singleValueFlagNames = []string{"attributes", "condition", "filter", "group-by", "key", "keys-file", "set", "vector"}

// singleValue refuses a second value, for which pflag would discard the first.
type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

// Set implements pflag.Value.
func (v singleValue) Set(text string) error {
	switch {
	case v.flag.Changed:
		return errors.New("the flag is repeated, expected one value")
	case text == "" && v.flag.Name == "condition":
		return errors.New("the value is empty, expected a CEL expression; omit the flag to write unconditionally")
	}
	return v.Value.Set(text)
}

// requireSingleValues applies singleValue to command and its subcommands.
func requireSingleValues(command *cobra.Command) {
	for _, name := range singleValueFlagNames {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Value.Type() == "string" {
			flag.Value = singleValue{flag.Value, flag}
		}
	}
	for _, subcommand := range command.Commands() {
		requireSingleValues(subcommand)
	}
}
