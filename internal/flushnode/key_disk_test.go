package flushnode

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

type interceptedFile struct {
	compaction.File
	interceptCall func(name string)
}

func (f interceptedFile) Write(data []byte) (int, error) {
	f.interceptCall("write")
	return f.File.Write(data)
}

func (f interceptedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.interceptCall("read")
	return f.File.ReadAt(buffer, offset)
}

func TestSealsContinueWhileTheKeyDiskHangs(t *testing.T) {
	for _, hungCall := range []string{"create", "write", "read"} {
		directory, resumed := t.TempDir(), make(chan struct{})
		var callCount atomic.Int64
		interceptCall := func(name string) {
			if name == hungCall {
				callCount.Add(1)
				<-resumed
			}
		}
		keyDisk := newKeyDisk(directory, 1<<30)
		keyDisk.CreateFile = addFileTimeouts(100*time.Millisecond, func() (compaction.File, error) {
			interceptCall("create")
			file, err := disk.CreateUnlinkedFile(directory)
			return interceptedFile{file, interceptCall}, err
		})
		store := compaction.Store{Objects: bucket.Shard{Store: objectstore.NewMemory(), ID: shard.ID{Collection: 1}, Dimension: 1}, Keys: compaction.NewKeyCache(keyDisk)}
		var position uint64
		sealRow := func() (isCached bool) {
			position++
			entry, err := store.CreateSegment(t.Context(), manifest.SegmentID{Start: position - 1, End: position}, func(writer *segment.Writer) error {
				return writer.Append(position, record.Row{Key: []byte("key"), Vector: make([]byte, 4)})
			})
			require.NoError(t, err, hungCall)
			return store.Keys.OpenKeyFile(entry) != nil
		}
		for callCount.Load() == 0 || position < 3 {
			require.False(t, sealRow(), hungCall)
		}
		close(resumed)
		waittest.WaitUntil(t, time.Minute, time.Millisecond, "keys are cached again", sealRow)
	}
}
