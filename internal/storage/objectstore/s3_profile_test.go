package objectstore

import (
	"context"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const printCredentialsCommand = `echo '{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "secret"}'`

// selectProfile makes a profile with settings the only source of credentials.
func selectProfile(t *testing.T, settings string) {
	clearAWSEnvironment(t)
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[test]\n"+settings+"\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_PROFILE", "test")
}

func writeShellScript(t *testing.T, commands string) (path string) {
	path = filepath.Join(t.TempDir(), "program")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+commands+"\n"), 0o700))
	return path
}

func TestHungCredentialProcessIsRepeated(t *testing.T) {
	// Only the first run can create the directory. It hangs until the test removes the program.
	program := writeShellScript(t, `if mkdir "$0.started"; then while [ -e "$0" ]; do sleep 0.1; done; fi; `+printCredentialsCommand)
	selectProfile(t, "credential_process = "+program+" argument")
	cache, _, err := selectCredentials("", nil, slog.New(slog.DiscardHandler))
	require.NoError(t, err)

	var hasCredentials atomic.Bool
	var requests sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	requests.Go(func() {
		for !hasCredentials.Load() && wait.Sleep(ctx, 100*time.Millisecond) == nil {
			_, err := cache.GetWithContext(nil)
			hasCredentials.Store(err == nil)
		}
	})
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.Eventually(t, hasCredentials.Load, 3*credentialsTimeout, 10*time.Millisecond, "the requests still wait for the first run")
	})
	cancel()
	require.NoError(t, os.Remove(program))
	requests.Wait()
	require.DirExists(t, program+".started")
}

func TestProfileFollowsTheSyntaxOfAWS(t *testing.T) {
	program := writeShellScript(t, printCredentialsCommand)
	for name, test := range map[string]struct{ settings, expectedSecret string }{
		"program without an argument": {"credential_process = " + program, "secret"},
		"quoted program":              {`credential_process = "` + program + `" argument`, "secret"},
		"comment character in a key":  {"aws_access_key_id = key\naws_secret_access_key = sec#ret", "sec#ret"},
	} {
		t.Run(name, func(t *testing.T) {
			selectProfile(t, test.settings)
			cache, _, err := selectCredentials("", nil, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			value, err := cache.GetWithContext(nil)
			knownbug.ExpectFailure(t, func(t require.TestingT) {
				require.NoError(t, err)
				require.Equal(t, test.expectedSecret, value.SecretAccessKey)
			})
		})
	}
}

// The test sends no request.
func TestProfileSelectsTheEndpoint(t *testing.T) {
	selectProfile(t, "aws_access_key_id = key\naws_secret_access_key = secret\nendpoint_url = http://127.0.0.1:1")
	client, err := newS3Client(url.Values{}, time.Second, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	host := client.current.Load().EndpointURL().Host
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, "127.0.0.1:1", host) })
}
