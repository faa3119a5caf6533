package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// readAliases reads those of a cluster's store. No row depends on them, so a lost document is only a warning.
func (s *sourceInspector) readAliases(ctx context.Context) (err error) {
	s.aliases, err = shardcopy.RetryWithResult(ctx, func() (bucket.Aliases, error) { return bucket.ReadAliases(ctx, s.config.Source) })
	if bucket.IsMissingOrCorrupt(err) {
		s.aliases = bucket.Aliases{}
		s.addWarning("No alias is restored; create them with `veclog alias set`: %v", err)
		return nil
	}
	if err != nil || s.config.Collection != "" || s.config.Snapshot != "" {
		return err
	}
	// In a copy of a live store, an alias can be newer than every object of its collection.
	for _, name := range slices.Sorted(maps.Keys(s.aliases)) {
		if !slices.ContainsFunc(s.collections, func(collection *sourceCollection) bool { return collection.schema.Name == s.aliases[name] }) {
			s.addWarning("Alias %q is not restored, because its collection %q is not.", name, s.aliases[name])
		}
	}
	return nil
}

// restoreAliases creates the source's aliases of a published collection, and adds them to report. It switches no existing alias,
// and gives none to a renamed copy, because applications must not move to either by a side effect.
func (t *targetCollection) restoreAliases(ctx context.Context, config Config, aliases bucket.Aliases, report *Report) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(aliases)), func(name string) bool { return aliases[name] != t.source.schema.Name })
	if len(names) == 0 {
		return nil
	}
	existing, err := config.Target.ListAliases(ctx)
	if err != nil {
		return err
	}
	refusals := make([]string, len(names))
	if err := runConcurrently(ctx, len(names), config.Concurrency, func(ctx context.Context, index int) error {
		switch found := slices.IndexFunc(existing, func(alias client.Alias) bool { return alias.Alias == names[index] }); {
		case t.name != t.source.schema.Name:
			refusals[index] = "--as has renamed its collection"
		case found < 0:
			err := config.Target.GetObjectTransfer().RestoreAlias(ctx, names[index], t.name)
			if !errors.Is(err, client.ErrConflict) {
				return err
			}
			refusals[index] = err.Error()
		case existing[found].Collection != t.name:
			refusals[index] = fmt.Sprintf("it names %q in the target", existing[found].Collection)
		}
		return nil
	}); err != nil {
		return err
	}
	for index, name := range names {
		if refusals[index] == "" {
			report.Aliases[name] = t.name
		} else {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Alias %q of %q is not restored: %s.", name, t.source.schema.Name, refusals[index]))
		}
	}
	return nil
}
