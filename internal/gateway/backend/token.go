package backend

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// EncodeToken returns the text of position, which belongs to c. It adds the last switch of an alias to c that this gateway
// has used, so that a gateway without that switch does not take the token for one of a former target.
func (c *Collection) EncodeToken(position token.Token) string {
	if revision := c.aliasRevision.Load(); revision > 0 && c.Schema.ShardCount < limits.MaxShardCount {
		position.Entries = append(slices.Clip(position.Entries), token.NewAliasRevisionEntry(c.Schema.ShardCount, revision))
	}
	return position.Encode()
}
