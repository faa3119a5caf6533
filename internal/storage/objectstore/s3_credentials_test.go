package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// clearAWSEnvironment removes every source of credentials, including the instance role.
func clearAWSEnvironment(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestFailedRefreshKeepsCredentialsUntilTheyExpire(t *testing.T) {
	clearAWSEnvironment(t)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1:1/credentials")
	for name, failRequest := range map[string]roundTripFunc{
		"error": func(*http.Request) (*http.Response, error) { return nil, errors.New("connection refused") },
		"no keys": func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
		},
		"no response": func(request *http.Request) (*http.Response, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const lifetime = 10 * time.Minute
				issuedCount, failureCount, isFailing := 0, 0, false
				cache, _, err := selectCredentials("iam", roundTripFunc(func(request *http.Request) (*http.Response, error) {
					if isFailing {
						failureCount++
						return failRequest(request)
					}
					issuedCount++
					body := fmt.Sprintf(`{"AccessKeyId": "key-%d", "SecretAccessKey": "secret", "Expiration": %q}`, issuedCount, time.Now().Add(lifetime).Format(time.RFC3339))
					return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
				}), slog.New(slog.DiscardHandler))
				require.NoError(t, err)
				requireKey := func(expected string) {
					value, err := cache.GetWithContext(nil)
					require.NoError(t, err)
					require.Equal(t, expected, value.AccessKeyID)
				}
				requireKey("key-1")
				time.Sleep(lifetime * 9 / 10)
				requireKey("key-2")

				isFailing = true
				expirationTime := time.Now().Add(lifetime)
				for ; time.Until(expirationTime) > credentialsTimeout; time.Sleep(time.Second) {
					requireKey("key-2")
				}
				require.Positive(t, failureCount)
				require.LessOrEqual(t, failureCount, int(lifetime/5/minRefreshInterval))
				time.Sleep(credentialsTimeout)
				_, err = cache.GetWithContext(nil)
				require.ErrorIs(t, err, ErrCredentials)

				isFailing = false
				time.Sleep(time.Second)
				requireKey("key-3")
			})
		})
	}
}

func TestRequestsUseTheSelectedCredentials(t *testing.T) {
	clearAWSEnvironment(t)
	var authorization atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		authorization.Store(request.Header.Get("Authorization"))
		writer.WriteHeader(http.StatusForbidden)
		fmt.Fprint(writer, "<Error><Code>AccessDenied</Code></Error>")
	}))
	defer server.Close()
	readObject := func() error {
		authorization.Store("no request")
		store, err := Open("s3://bucket?endpoint="+server.URL, nil)
		require.NoError(t, err)
		_, err = ReadAll(t.Context(), store, "key")
		return err
	}
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[analytics]\naws_access_key_id = profile-key\naws_secret_access_key = secret\n[empty]\nrole_arn = role\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)

	require.ErrorContains(t, readObject(), "the request had no credentials")
	require.Empty(t, authorization.Load())

	for _, profile := range []string{"absent", "empty"} {
		t.Setenv("AWS_PROFILE", profile)
		err := readObject()
		require.ErrorIs(t, err, ErrCredentials)
		require.ErrorContains(t, err, fmt.Sprintf("profile %q", profile))
		require.Equal(t, "no request", authorization.Load())
	}

	t.Setenv("AWS_PROFILE", "analytics")
	require.ErrorIs(t, readObject(), fs.ErrPermission)
	require.Contains(t, authorization.Load(), "Credential=profile-key/")

	t.Setenv("AWS_ACCESS_KEY_ID", "variable-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	require.NotContains(t, readObject().Error(), "no credentials")
	require.Contains(t, authorization.Load(), "Credential=variable-key/")
}

// Open sends no request.
func TestDisabledInstanceRoleIsRefused(t *testing.T) {
	clearAWSEnvironment(t)
	_, err := Open("s3://bucket?endpoint=http://127.0.0.1:1&credentials=iam", nil)
	require.ErrorContains(t, err, "AWS_EC2_METADATA_DISABLED")
}

func TestInstanceRoleTokenIsNotValidatedAsAnS3Result(t *testing.T) {
	clearAWSEnvironment(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == credentials.DefaultIAMSecurityCredsPath+"text" {
			fmt.Fprint(writer, `{"Code": "Success", "AccessKeyId": "role-key", "SecretAccessKey": "secret"}`)
		} else {
			fmt.Fprint(writer, "text")
		}
	}))
	defer server.Close()
	client, err := newS3Client(url.Values{"endpoint": {server.URL}}, time.Second, slog.Default())
	require.NoError(t, err)
	provider := &fallbackProvider{source: &credentials.IAM{Endpoint: server.URL}, client: server.Client()}
	value, err := provider.RetrieveWithCredContext(client.current.Load().CredContext())
	require.NoError(t, err)
	require.Equal(t, "role-key", value.AccessKeyID)
}

// Presigning builds the URL of a request without sending it.
func TestAmazonHostIsDualStackOnlyIfTheEndpointIs(t *testing.T) {
	clearAWSEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for endpoint, expectedHost := range map[string]string{
		"":                                   "bucket.s3.eu-west-1.amazonaws.com",
		"https://s3.eu-west-1.amazonaws.com": "bucket.s3.eu-west-1.amazonaws.com",
		"https://s3.dualstack.eu-west-1.amazonaws.com": "bucket.s3.dualstack.eu-west-1.amazonaws.com",
	} {
		client, err := newS3Client(url.Values{"endpoint": {endpoint}, "region": {"eu-west-1"}}, time.Second, slog.Default())
		require.NoError(t, err)
		client.options.Transport = roundTripFunc(func(*http.Request) (*http.Response, error) { return nil, errors.New("unexpected request") })
		require.NoError(t, client.setRegion("eu-west-1"))
		location, err := client.current.Load().PresignedGetObject(t.Context(), "bucket", "key", time.Minute, nil)
		require.NoError(t, err)
		require.Equal(t, expectedHost, location.Host)
	}
}
