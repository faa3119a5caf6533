package objectstore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/objectstore/s3test"
)

func runS3ConformanceSuite(t *testing.T, createBucket func(testing.TB) string) {
	runConformanceSuite(t, func(t *testing.T) Store {
		spoolDirectory := t.TempDir()
		t.Cleanup(func() {
			entries, err := os.ReadDir(spoolDirectory)
			require.NoError(t, err)
			require.Empty(t, entries)
		})
		store, err := OpenWithSpoolDirectory(createBucket(t), nil, spoolDirectory)
		require.NoError(t, err)
		return store
	})
}

func TestFakeS3Conformance(t *testing.T) { runS3ConformanceSuite(t, s3test.CreateFakeBucket) }

func TestS3ServerConformance(t *testing.T) { runS3ConformanceSuite(t, s3test.CreateServerBucket) }

func TestOpenRejectsInvalidS3URLs(t *testing.T) {
	const endpoint = "?endpoint=http://127.0.0.1:1"
	for storeURL, message := range map[string]string{
		"s3://user:hidden@bucket" + endpoint:           "AWS_ACCESS_KEY_ID",
		"s3:///prefix" + endpoint:                      "Bucket name cannot be empty",
		"s3://bucket/a/../b" + endpoint:                "starts with a dot",
		"s3://bucket" + endpoint + "&regoin=x":         `parameter is "regoin"`,
		"s3://bucket" + endpoint + "&credentials=file": `credentials is "file"`,
		"s3://bucket?endpoint=127.0.0.1:1":             "the endpoint must be",
	} {
		_, err := Open(storeURL, nil)
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), "hidden")
	}
}
