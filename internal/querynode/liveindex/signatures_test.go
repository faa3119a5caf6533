package liveindex

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func TestNameThatNoRowCanHaveGetsNoSignatureColumn(t *testing.T) {
	var signatures signatureSet
	signatures.restoreKeys([]*metapb.SignatureKey{{ColumnName: bytes.Repeat([]byte("a"), attributes.MaxSize+1)}, {ColumnName: []byte("rank")}}, time.Now())
	keys, _ := signatures.listKeys()
	require.Equal(t, 1, len(keys))
	columnName, _ := keys[0].GetFields()
	require.Equal(t, "rank", columnName)
}
