package metastore

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// A switch or deletion of an alias takes two transactions. The first announces it, and a gateway whose
// catalog has the announcement asks the meta nodes in each call. The second makes the change, once no gateway can resolve the
// alias from a catalog without the announcement. So no gateway resolves it to the former target after one has used the new one
// (journal/bugs/alias-switch-back-token.md).

// AliasAnnouncementTimeout exceeds the time in which a PublishAliases gives up on a gateway and waits for its lease.
const AliasAnnouncementTimeout = 10 * time.Second

// ErrAnnouncementEnded means that a call without an ID has not changed its alias, and can be repeated.
var ErrAnnouncementEnded = errors.New("another call has changed the alias meanwhile, or the announcement of this change has expired; repeat the call")

// PublishAliases returns once no gateway can resolve an alias from a catalog that lacks a committed change or announcement.
type PublishAliases func(ctx context.Context) error

// commitAliasChange is commitCall for a decision that writes only the alias with name.
func (c *Catalog) commitAliasChange(ctx context.Context, name string, publish PublishAliases, decide func(*change) error) (resultID uint64, err error) {
	for publishedRevision := int64(-1); ; {
		needsPublication := false
		resultID, err = c.commitCall(ctx, func(next *change) error {
			state := next.readState
			needsPublication = false
			if err := decide(next); err != nil {
				return err
			}
			revision, isAnnounced := state.AliasAnnouncements[name]
			if publishedRevision > 0 && revision != publishedRevision && len(next.writes) > 0 && GetCall(ctx).ID == "" {
				// Without an ID, this may be an abandoned attempt, and the other change a later call of its caller.
				return ErrAnnouncementEnded
			}
			if state.Aliases[name] == nil {
				return nil
			}
			// Beside a pending switch, a call for the current target must also decide after its wait, or it would report a replaced target.
			if len(next.writes) == 0 && !isAnnounced {
				return nil
			}
			if revision == publishedRevision {
				next.deleteKey(aliasAnnouncementPrefix + name)
				return nil
			}
			needsPublication, next.isPartial, next.writes = true, true, nil
			if !isAnnounced {
				next.writes = []clientv3.Op{clientv3.OpPut(aliasAnnouncementPrefix+name, ""), clientv3.OpPut(aliasDeletionKey, "")}
			}
			return nil
		})
		if err != nil || !needsPublication {
			return resultID, err
		}
		if revision, isAnnounced := c.GetState().AliasAnnouncements[name]; isAnnounced {
			if err := publish(ctx); err != nil {
				return 0, err
			}
			publishedRevision = revision
		}
	}
}

// WithdrawAliasAnnouncements deletes each announcement that outlasts AliasAnnouncementTimeout, until ctx ends. A call that is
// still running announces its change again, or fails if it has no ID.
func (c *Catalog) WithdrawAliasAnnouncements(ctx context.Context) {
	for {
		seen, err := c.WaitUntil(ctx, func(state *CatalogState) bool { return len(state.AliasAnnouncements) > 0 })
		if err != nil || wait.Sleep(ctx, AliasAnnouncementTimeout) != nil {
			return
		}
		// The next iteration repeats a failed withdrawal.
		_ = c.commitChange(ctx, func(next *change) error {
			for name, revision := range next.readState.AliasAnnouncements {
				if revision == seen.AliasAnnouncements[name] && len(next.writes) < maxBatchSize {
					next.deleteKey(aliasAnnouncementPrefix + name)
				}
			}
			return nil
		})
	}
}
