package decode

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestPeekCollectionNeedsOnlyAPrefix(t *testing.T) {
	name := strings.Repeat("n", 64)
	request := &veclogv1.InsertRequest{Collection: name, Rows: []*veclogv1.Row{{Key: "a", Vector: make([]float32, 768)}}, RequestId: "id"}
	reflected, err := proto.Marshal(request)
	require.NoError(t, err)
	generated, err := request.MarshalVT()
	require.NoError(t, err)
	for _, data := range [][]byte{reflected, generated} {
		require.Equal(t, name, PeekCollection(data[:InsertPrefixSize]))
		for size := range len(name) {
			require.Empty(t, PeekCollection(data[:size]))
		}
	}
	require.Empty(t, PeekCollection(encodeField(2, []byte("row"))))
}
