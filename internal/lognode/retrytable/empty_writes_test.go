package retrytable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestRepeatedCloseExtendsTheCommittedOneAndNeverRemovesIt(t *testing.T) {
	var table Table
	header := record.NewProducerClose(record.ProducerID{1})
	table.CommitEmptyWrite(&header, 0)

	table.ProposeEmptyWrite(&header, 0)
	decoded, err := Decode(table.Encode(0))
	require.NoError(t, err)
	require.True(t, decoded.IsClosed(header.Producer), "a snapshot omits the committed close")
	table.RollBack(&header, 0)
	require.True(t, table.IsClosed(header.Producer), "a rollback removes the committed close")

	table.CommitEmptyWrite(&header, limits.RetryWindow)
	table.Expire(2 * limits.RetryWindow)
	require.True(t, table.IsClosed(header.Producer))
}
