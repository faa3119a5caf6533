package metastore_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestAliasChangesOnlyUnderAnAnnouncementThatItsCallHasPublished(t *testing.T) {
	t.Parallel()
	ctx, catalog := t.Context(), metatest.Start(t).Catalog
	for _, name := range []string{"v1", "v2", "v3"} {
		_, err := catalog.CreateCollection(ctx, &metapb.Collection{Name: name, ShardCount: 1}, nil)
		require.NoError(t, err)
	}
	errUnreachable := errors.New("injected")
	failPublication := func(context.Context) error { return errUnreachable }
	// Neither a creation nor a repeat needs an announcement.
	for range 2 {
		_, err := catalog.SetAlias(ctx, "live", "v1", failPublication)
		require.NoError(t, err)
	}
	ticketRevision := catalog.GetState().AliasRevisions["live"]
	id, err := catalog.BeginCall(ctx)
	require.NoError(t, err)
	callCtx := metastore.AttachCall(ctx, metastore.Call{ID: id})
	_, err = catalog.SetAlias(callCtx, "live", "v2", failPublication)
	require.ErrorIs(t, err, errUnreachable)
	require.ErrorIs(t, catalog.DeleteAlias(ctx, "live", failPublication), errUnreachable)
	state := catalog.GetState()
	require.Equal(t, ticketRevision, state.AliasRevisions["live"])
	require.Equal(t, map[string]int64{"live": state.AliasesRevision}, state.AliasAnnouncements)

	// Another call uses up the announcement during the retry, which must then publish a new one.
	var publishedTargets []string
	_, err = catalog.SetAlias(callCtx, "live", "v2", func(context.Context) (err error) {
		require.Contains(t, catalog.GetState().AliasAnnouncements, "live")
		if publishedTargets = append(publishedTargets, catalog.GetState().Aliases["live"].Collection); len(publishedTargets) == 1 {
			_, err = catalog.SetAlias(ctx, "live", "v3", skipPublication)
		}
		return err
	})
	require.NoError(t, err)
	require.Equal(t, []string{"v1", "v3"}, publishedTargets)
	require.Equal(t, "v2", catalog.GetState().Aliases["live"].Collection)

	// A late attempt of that call announces nothing.
	_, err = catalog.SetAlias(ctx, "live", "v1", skipPublication)
	require.NoError(t, err)
	_, err = catalog.SetAlias(callCtx, "live", "v2", failPublication)
	require.NoError(t, err)
	require.Equal(t, "v1", catalog.GetState().Aliases["live"].Collection)
	require.Empty(t, catalog.GetState().AliasAnnouncements)
}

func TestRollbackDuringAPendingSwitchIsDecidedAfterIt(t *testing.T) {
	t.Parallel()
	ctx, catalog := t.Context(), metatest.Start(t).Catalog
	for _, name := range []string{"v1", "v2"} {
		_, err := catalog.CreateCollection(ctx, &metapb.Collection{Name: name, ShardCount: 1}, nil)
		require.NoError(t, err)
	}
	_, err := catalog.SetAlias(ctx, "live", "v1", skipPublication)
	require.NoError(t, err)
	for _, doesSwitchCommit := range []bool{true, false} {
		_, err = catalog.SetAlias(ctx, "live", "v2", func(context.Context) error { return errors.New("injected") })
		require.Error(t, err)
		id, err := catalog.BeginCall(ctx)
		require.NoError(t, err)
		publicationCount := 0
		_, err = catalog.SetAlias(metastore.AttachCall(ctx, metastore.Call{ID: id}), "live", "v1", func(context.Context) (err error) {
			if publicationCount++; publicationCount == 1 && doesSwitchCommit {
				_, err = catalog.SetAlias(ctx, "live", "v2", skipPublication)
			}
			return err
		})
		require.NoError(t, err)
		require.Positive(t, publicationCount, "the rollback was decided before its wait")
		require.Equal(t, "v1", catalog.GetState().Aliases["live"].Collection)
		require.Empty(t, catalog.GetState().AliasAnnouncements)
	}
}

func TestAttemptWithoutACallIDUndoesNoLaterChangeOfItsAlias(t *testing.T) {
	t.Parallel()
	ctx, catalog := t.Context(), metatest.Start(t).Catalog
	for _, name := range []string{"v1", "v2"} {
		_, err := catalog.CreateCollection(ctx, &metapb.Collection{Name: name, ShardCount: 1}, nil)
		require.NoError(t, err)
	}
	setAlias := func(target string) error {
		_, err := catalog.SetAlias(ctx, "live", target, skipPublication)
		return err
	}
	for expectedTarget, changeAlias := range map[string]func() error{
		"v1": func() error { return setAlias("v1") },
		"v2": func() error { return nil },
		"":   func() error { return catalog.DeleteAlias(ctx, "live", skipPublication) },
	} {
		require.NoError(t, setAlias("v1"))
		// While the first attempt waits, its caller repeats it on another gateway, and then makes another call.
		hasWaited := false
		_, err := catalog.SetAlias(ctx, "live", "v2", func(context.Context) error {
			if hasWaited {
				return nil
			}
			hasWaited = true
			return errors.Join(setAlias("v2"), changeAlias())
		})
		require.Equal(t, expectedTarget, catalog.GetState().Aliases["live"].GetCollection())
		require.Equal(t, expectedTarget == "v2", err == nil, err)
		require.Empty(t, catalog.GetState().AliasAnnouncements)
	}
}
