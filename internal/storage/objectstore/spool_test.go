package objectstore

import (
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

// Like SeaweedFS, the fake server does not verify the SHA-256 of a request.
func TestCorruptSpoolIsNotStored(t *testing.T) {
	bucket, key, err := OpenS3Location(s3test.CreateFakeBucket(t))
	require.NoError(t, err)
	data := make([]byte, 2*spoolMemoryLimit)
	digest := sha256.Sum256(data)
	for offset, includesMD5 := range map[int]bool{0: false, 1: true, len(data) - 1: false} {
		content := &spool{createFile: func() (*os.File, error) { return Options{}.createSpoolFile(t.Context()) }}
		t.Cleanup(content.discard)
		_, err := content.Write(data)
		require.NoError(t, err)
		_, err = content.file.WriteAt([]byte{1}, int64(offset))
		require.NoError(t, err)
		require.ErrorContains(t, bucket.store.putObject(t.Context(), key, content, digest[:], includesMD5, false), "the local disk returned corrupt data")
		_, err = bucket.GetSize(t.Context(), key)
		require.ErrorIs(t, err, ErrNotFound)
	}
}
