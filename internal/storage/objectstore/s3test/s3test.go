// Package s3test provides S3 buckets on loopback for tests.
package s3test

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// addressVariable holds the loopback ip:port of a real S3 server. .ci/with-seaweedfs sets it.
const addressVariable = "VECLOG_TEST_S3_ADDRESS"

// CreateFakeBucket returns the URL of an empty bucket on a new in-process server.
func CreateFakeBucket(t testing.TB) string {
	server := httptest.NewServer(gofakes3.New(s3mem.New()).Server())
	t.Cleanup(server.Close)
	return createBucket(t, server.Listener.Addr().String())
}

// CreateMockBucket returns the URL of a bucket whose requests handler answers.
func CreateMockBucket(t testing.TB, handler http.HandlerFunc) string {
	var isCreated atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isCreated.Swap(true) {
			handler(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return createBucket(t, server.Listener.Addr().String())
}

// CreateRegionalBucket is CreateFakeBucket with a server that passes every request that is not signed for region to
// refuse. The URL names no region.
func CreateRegionalBucket(t testing.TB, region string, refuse http.HandlerFunc) string {
	var isCreated atomic.Bool
	handler := gofakes3.New(s3mem.New()).Server()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isCreated.Load() && !strings.Contains(request.Header.Get("Authorization"), "/"+region+"/s3/") {
			refuse(response, request)
		} else {
			handler.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	defer isCreated.Store(true)
	return strings.Replace(createBucket(t, server.Listener.Addr().String()), "region=us-east-1&", "", 1)
}

// CreateServerBucket returns the URL of an empty bucket on the real server, or skips the test if there is none.
func CreateServerBucket(t testing.TB) string {
	address := os.Getenv(addressVariable)
	if address == "" {
		t.Skip(addressVariable + " is not set")
	}
	require.True(t, netip.MustParseAddrPort(address).Addr().IsLoopback(), "%s is %s, expected a loopback address", addressVariable, address)
	return createBucket(t, address)
}

// createBucket also replaces the AWS credentials of this process and its children. It cannot use
// t.Setenv, which excludes parallel tests.
func createBucket(t testing.TB, address string) string {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "veclog-test", "AWS_SECRET_ACCESS_KEY": "veclog-test-secret",
		"AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		require.NoError(t, os.Setenv(name, value))
	}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1"})
	require.NoError(t, err)
	bucket := strings.ToLower(rand.Text())
	require.NoError(t, client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	return "s3://" + bucket + "/test/objects?region=us-east-1&endpoint=http://" + address
}
