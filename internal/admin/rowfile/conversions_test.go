package rowfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsupportedFormatErrorHasAConversionCommand(t *testing.T) {
	for _, extension := range []string{".csv", ".tsv", ".fvecs", ".h5", ".hdf5", ".npz", ".safetensors"} {
		_, err := readPath(writeFiles(t, map[string]string{"rows" + extension: "x"}), ReadOptions{})
		require.ErrorContains(t, err, "convert the file with ")
		require.ErrorContains(t, err, "'OLD"+extension+"'")
	}
}

func TestUnsupportedSchemeIsNamed(t *testing.T) {
	_, err := readPath("gs://bucket/rows.parquet", ReadOptions{})
	require.ErrorContains(t, err, `scheme "gs"`)
}
