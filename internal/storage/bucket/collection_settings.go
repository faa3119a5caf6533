package bucket

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"reflect"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// Setting is a part of metapb.CollectionSettings that can change after the collection's creation.
type Setting struct {
	// Name and Remedy describe the setting, and what an operator does after its loss.
	Name, Remedy string

	directory  string
	minVersion feature.Version
	encode     func(*metapb.CollectionSettings) (settingValue, error)
	decode     func(settingValue, *metapb.CollectionSettings) error
	// replaceLost, unless it is nil, sets the value that loses no data whatever the lost one was.
	replaceLost func(*metapb.CollectionSettings)
}

// IndexSetting has only a TargetRecall if a release before feature version 3 wrote it.
var IndexSetting = Setting{
	Name: "index", Remedy: "check it, and add it with `veclog index create`",
	directory: indexSettingDirectory, minVersion: feature.Version2,
	encode: func(settings *metapb.CollectionSettings) (settingValue, error) {
		encoded, err := settings.Index.MarshalVT()
		return settingValue{TargetRecall: settings.Index.GetTargetRecall(), Index: base64.StdEncoding.EncodeToString(encoded)}, err
	},
	decode: func(value settingValue, settings *metapb.CollectionSettings) error {
		if value.TargetRecall == 0 {
			settings.Index = nil
			return nil
		}
		index := &metapb.Index{TargetRecall: value.TargetRecall}
		encoded, err := base64.StdEncoding.DecodeString(value.Index)
		if err = cmp.Or(err, index.UnmarshalVT(encoded)); err == nil {
			settings.Index = index
		}
		return err
	},
}

// TextIndexSetting has only the attributes and the language.
var TextIndexSetting = Setting{
	Name: "text index", Remedy: "check it, and add it with `veclog text-index create`",
	directory: textSettingDirectory, minVersion: feature.Version5,
	encode: func(settings *metapb.CollectionSettings) (settingValue, error) {
		return settingValue{TextAttributes: settings.TextIndex.GetAttributes(), TextLanguage: settings.TextIndex.GetLanguage()}, nil
	},
	decode: func(value settingValue, settings *metapb.CollectionSettings) error {
		if settings.TextIndex = nil; len(value.TextAttributes) > 0 {
			settings.TextIndex = &metapb.TextIndex{Attributes: value.TextAttributes, Language: value.TextLanguage}
		}
		return nil
	},
}

// ScheduleSetting is the snapshot schedule.
var ScheduleSetting = Setting{
	Name: "snapshot schedule", Remedy: "check it, and set it with `veclog snapshot schedule`",
	directory: scheduleSettingDirectory, minVersion: feature.Version2,
	encode: func(settings *metapb.CollectionSettings) (settingValue, error) {
		return settingValue{IntervalMillis: settings.Schedule.GetIntervalMs(), RetentionMillis: settings.Schedule.GetRetentionMs()}, nil
	},
	decode: func(value settingValue, settings *metapb.CollectionSettings) error {
		if settings.Schedule = nil; value.IntervalMillis != 0 {
			settings.Schedule = &metapb.SnapshotSchedule{IntervalMs: value.IntervalMillis, RetentionMs: value.RetentionMillis}
		}
		return nil
	},
}

// TombstoneSetting overrides the tombstone retention of the stored schema.
var TombstoneSetting = Setting{
	Name: "tombstone retention", Remedy: "it keeps every tombstone until you run `veclog collection tombstone-retention`",
	directory: tombstoneSettingDirectory, minVersion: feature.Version5,
	encode: func(settings *metapb.CollectionSettings) (settingValue, error) {
		return settingValue{TombstoneRetentionNanos: settings.Schema.TombstoneRetentionNs}, nil
	},
	decode: func(value settingValue, settings *metapb.CollectionSettings) error {
		settings.Schema.TombstoneRetentionNs = value.TombstoneRetentionNanos
		return nil
	},
	replaceLost: func(settings *metapb.CollectionSettings) {
		settings.Schema.TombstoneRetentionNs = int64(limits.MaxTombstoneRetention)
	},
}

// ImportHistorySetting lists the inputs that `veclog import` has written.
var ImportHistorySetting = Setting{
	Name: "import history", Remedy: "`veclog import` may write an earlier input again, which undoes later changes of its rows",
	directory: importSettingDirectory, minVersion: feature.Version6,
	encode: func(settings *metapb.CollectionSettings) (settingValue, error) {
		return settingValue{ImportHistory: settings.ImportHistory}, nil
	},
	decode: func(value settingValue, settings *metapb.CollectionSettings) error {
		settings.ImportHistory = value.ImportHistory
		return nil
	},
}

// Settings lists all that a flush stores, and that a restore and a rebuild of the metadata verify.
var Settings = []Setting{IndexSetting, TextIndexSetting, ScheduleSetting, TombstoneSetting, ImportHistorySetting}

func (s Setting) getPrefix(settings *metapb.CollectionSettings) string {
	return manifest.GetCollectionPrefix(settings.Schema.Id) + s.directory
}

// Write records the value that settings, whose Schema names the collection, had at revision.
func (s Setting) Write(ctx context.Context, store objectstore.Store, settings *metapb.CollectionSettings, revision int64) error {
	value, err := s.encode(settings)
	if err != nil {
		return err
	}
	return writeSetting(ctx, store, s.getPrefix(settings), value, revision)
}

// ErrLaterSetting means that the store has a setting of a later revision with another value.
var ErrLaterSetting = errors.New("the object store has a later setting")

// checkLaterDocument returns ErrLaterSetting if a document after revision, which Write keeps, differs from settings.
func (s Setting) checkLaterDocument(ctx context.Context, store objectstore.Store, settings *metapb.CollectionSettings, revision int64) error {
	keys, err := store.List(ctx, s.getPrefix(settings))
	if err != nil || getNewestRevision(keys) <= revision {
		return err
	}
	var document settingDocument
	if err = readDocument(ctx, store, keys[len(keys)-1], &document); errors.Is(err, objectstore.ErrNotFound) {
		// Another node has just replaced it.
		return nil
	}
	stored := document.settingValue
	expected, encodeErr := s.encode(settings)
	// The rest of an index changes without a change of the setting.
	expected.Index, stored.Index = "", ""
	if err = cmp.Or(err, encodeErr); err != nil || reflect.DeepEqual(expected, stored) {
		return err
	}
	return fmt.Errorf("%w: the %s of collection %q differs from %s. If this lasts, the meta disks are old copies; set the stored value again, "+
		"or start the meta nodes with empty directories and run `veclog declare-lost`", ErrLaterSetting, s.Name, settings.Schema.Name, keys[len(keys)-1])
}

// WriteSettings writes each of Settings that version has. After ErrLaterSetting, the caller repeats it with the current settings.
func WriteSettings(ctx context.Context, store objectstore.Store, settings *metapb.CollectionSettings, revision int64, version feature.Version) error {
	var writes errgroup.Group
	for _, setting := range Settings {
		if version >= setting.minVersion {
			writes.Go(func() error {
				if err := setting.Write(ctx, store, settings, revision); err != nil {
					return err
				}
				return setting.checkLaterDocument(ctx, store, settings, revision)
			})
		}
	}
	return writes.Wait()
}

// SettingRevisions tells Setting.Read which documents matter.
type SettingRevisions struct {
	// Known is the revision at which the caller's settings were current, or 0 if they come from the stored schema.
	Known int64
	// Required is the RecordBounds.SettingsRevision of the collection.
	Required int64
}

// Read replaces the value in settings by the stored one, if that is later than revisions.Known. IsMissingOrCorrupt is true for the error
// if a later value was stored, but is lost. The caller then reports that, and calls ReplaceLost.
func (s Setting) Read(ctx context.Context, store objectstore.Store, settings *metapb.CollectionSettings, revisions SettingRevisions) (isReplaced bool, _ error) {
	prefix := s.getPrefix(settings)
	keys, value, err := readSetting(ctx, store, prefix)
	revision := getNewestRevision(keys)
	switch isCurrent := revisions.Known > 0 && revisions.Known >= max(revision, revisions.Required); {
	case isCurrent && (err == nil || IsMissingOrCorrupt(err)):
		return false, nil
	case err != nil:
		return false, err
	}
	if isReplaced = revision > revisions.Known; isReplaced {
		if err := s.decode(value, settings); err != nil {
			return false, fmt.Errorf("%w: %s: %w", ErrCorrupt, keys[len(keys)-1], err)
		}
	}
	if revision < revisions.Required {
		err = fmt.Errorf("a checkpoint record requires a document of at least revision %d in %s: %w", revisions.Required, prefix, objectstore.ErrNotFound)
	}
	return isReplaced, err
}

// ReplaceLost changes settings so that the loss of the setting's latest value loses no data.
func (s Setting) ReplaceLost(settings *metapb.CollectionSettings) {
	if s.replaceLost != nil {
		s.replaceLost(settings)
	}
}
