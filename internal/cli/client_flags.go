package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// clientFlags holds the flags of every command that connects to a gateway.
type clientFlags struct {
	config    client.Config
	useTLS    bool
	tlsCAFile string
}

func (f *clientFlags) register(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.config.Addresses, "address", []string{"127.0.0.1:7401"}, "gRPC `host:port` of a gateway; repeat it or separate several with commas")
	flags.DurationVar(&f.config.Timeout, "timeout", client.DefaultTimeout, "time limit of each call, including its retries")
	f.registerCredentials(flags)
}

func (f *clientFlags) registerCredentials(flags *pflag.FlagSet) {
	f.registerPrefixedCredentials(flags, "")
}

// registerPrefixedCredentials begins the name of each flag with prefix.
func (f *clientFlags) registerPrefixedCredentials(flags *pflag.FlagSet, prefix string) {
	flags.StringVar(&f.config.APIKey, prefix+"api-key", "", "API `key`; prefer "+getVariableName(prefix+"api-key")+", which other users cannot see")
	flags.BoolVar(&f.useTLS, prefix+"tls", false, "connect with TLS and verify the gateway against the system's certificate authorities")
	flags.StringVar(&f.tlsCAFile, prefix+"tls-ca", "", "connect with TLS and verify the gateway against the certificate authority in this PEM `file`")
}

func (f *clientFlags) getConfig() (client.Config, error) {
	config := f.config
	if f.useTLS || f.tlsCAFile != "" {
		config.TLS = &tls.Config{}
	}
	if f.tlsCAFile != "" {
		var err error
		if config.TLS.RootCAs, err = security.ReadAuthorities(f.tlsCAFile); err != nil {
			return config, fmt.Errorf("--tls-ca: %w", err)
		}
	}
	return config, nil
}

// clientAction is the body of a client command.
type clientAction func(ctx context.Context, c *client.Client, output *printer, arguments []string) error

// bindClientAction adds the connection flags and --json to command, and makes it run action.
func bindClientAction(command *cobra.Command, action clientAction) *cobra.Command {
	return bindActionWithConfig(command, client.Config{}, action)
}

// transferConnectionCount is the number of connections to each gateway in a bulk transfer, because one goroutine reads each.
const transferConnectionCount = 4

// bindTransferAction is bindClientAction with transferConnectionCount connections.
func bindTransferAction(command *cobra.Command, action clientAction) *cobra.Command {
	return bindActionWithConfig(command, client.Config{ConnectionsPerGateway: transferConnectionCount}, action)
}

func bindActionWithConfig(command *cobra.Command, baseConfig client.Config, action clientAction) *cobra.Command {
	flags := clientFlags{config: baseConfig}
	var output printer
	flags.register(command.Flags())
	command.Flags().BoolVar(&output.useJSON, "json", false, "print the result as one line of JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := flags.getConfig()
		if err != nil {
			return err
		}
		c, err := client.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		if err := c.Ping(command.Context()); err != nil {
			return fmt.Errorf("%w\nCheck --address and the TLS flags, or start a local cluster with `veclog dev`", err)
		}
		output.writer = command.OutOrStdout()
		return action(command.Context(), c, &output, arguments)
	}
	return command
}

// requireArguments accepts the positional arguments of the command's usage line, which it prints otherwise.
// A last name that ends in "..." may repeat, and one in brackets may be omitted.
func requireArguments(command *cobra.Command, arguments []string) error {
	names := strings.Fields(command.Use)[1:]
	if len(arguments) == len(names) || len(arguments) > len(names) && strings.HasSuffix(command.Use, "...") ||
		len(arguments) == len(names)-1 && strings.HasSuffix(command.Use, "]") {
		return nil
	}
	return fmt.Errorf("received %d arguments; usage: %s", len(arguments), command.UseLine())
}
