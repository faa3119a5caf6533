package bucket

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The document has a valid checksum, so that each input reaches the decoder of the index.
func FuzzReadIndexSetting(f *testing.F) {
	f.Add("")
	f.Add("CgIoAg==")
	f.Add("not base64")
	f.Fuzz(func(t *testing.T, encodedIndex string) {
		store := objectstore.NewMemory()
		if writeSetting(t.Context(), store, manifest.GetCollectionPrefix(1)+indexSettingDirectory, settingValue{TargetRecall: 0.9, Index: encodedIndex}, 1) != nil {
			t.Skip("JSON cannot hold the input")
		}
		if index, err := ReadIndexSetting(t.Context(), store, 1); index == nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
