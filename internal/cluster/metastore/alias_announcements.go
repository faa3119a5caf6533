package metastore

import (
	"context"
	"errors"
	"slices"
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
	return c.commitAliasChanges(ctx, func(*CatalogState) []string { return []string{name} }, publish, decide)
}

// commitAliasChanges is commitCall for a decision that switches or deletes only the aliases that listNames returns for its readState.
func (c *Catalog) commitAliasChanges(ctx context.Context, listNames func(*CatalogState) []string, publish PublishAliases,
	decide func(*change) error,
) (resultID uint64, err error) {
	// published holds the announcements that no gateway lacks.
	var published map[string]int64
	for {
		var names []string
		needsPublication := false
		resultID, err = c.commitCall(ctx, func(next *change) (err error) {
			names, needsPublication = listNames(next.readState), false
			if err := decide(next); err != nil {
				return err
			}
			needsPublication, err = next.announceAliases(names, published, GetCall(ctx).ID != "")
			return err
		})
		if err != nil || !needsPublication {
			return resultID, err
		}
		announcements := c.GetState().AliasAnnouncements
		if slices.ContainsFunc(names, func(name string) bool { return announcements[name] != 0 }) {
			if err := publish(ctx); err != nil {
				return 0, err
			}
			published = announcements
		}
	}
}

// announceAliases replaces the decided writes by the missing announcements of names, unless all of those are in published.
func (c *change) announceAliases(names []string, published map[string]int64, hasCallID bool) (needsPublication bool, _ error) {
	var announcements, withdrawals []clientv3.Op
	for _, name := range names {
		revision, isAnnounced := c.readState.AliasAnnouncements[name]
		switch {
		case published[name] > 0 && revision != published[name] && len(c.writes) > 0 && !hasCallID:
			// Without an ID, this may be an abandoned attempt, and the other change a later call of its caller.
			return false, ErrAnnouncementEnded
		case c.readState.Aliases[name] == nil:
		case len(c.writes) == 0 && !isAnnounced:
			// Beside a pending switch, a call for the current target must also decide after its wait, or it would report a replaced target.
		case !isAnnounced:
			needsPublication, announcements = true, append(announcements, clientv3.OpPut(aliasAnnouncementPrefix+name, ""))
		case revision != published[name]:
			needsPublication = true
		default:
			withdrawals = append(withdrawals, clientv3.OpDelete(aliasAnnouncementPrefix+name))
		}
	}
	if !needsPublication {
		c.writes = append(c.writes, withdrawals...)
		return false, nil
	}
	if c.isPartial, c.writes = true, announcements; len(announcements) > 0 {
		c.writes = append(c.writes, clientv3.OpPut(aliasDeletionKey, ""))
	}
	return true, nil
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
