package liveindex

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

const (
	maxSignatureKeyCount = 16
	// A column that no filter has used for signatureIdleTime gives way to another.
	signatureIdleTime = time.Minute
)

// signatureSet chooses the signature columns of a collection's lists from the filters that searches use.
type signatureSet struct {
	mutex sync.Mutex
	// keys is replaced, never modified.
	keys []attributeindex.SignatureKey
	// uses holds keys and a bounded number of candidates for it.
	uses map[attributeindex.SignatureKey]signatureUse
	// version counts the candidates so far, and keysVersion those that keys has considered.
	version, keysVersion uint64
}

type signatureUse struct {
	lastTime time.Time
	// version is that of the set when the key became a candidate.
	version uint64
}

func (s *signatureSet) listKeys() (keys []attributeindex.SignatureKey, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys, s.keysVersion
}

// restoreKeys admits the keys of the metadata, so that the first lists are built with their columns.
func (s *signatureSet) restoreKeys(stored []*metapb.SignatureKey, now time.Time) {
	for _, description := range stored {
		if key, isValid := attributeindex.NewSignatureKey(string(description.ColumnName), description.Encoding); isValid {
			s.recordUse([]attributeindex.SignatureKey{key}, now)
		}
	}
	s.updateKeys(maxSignatureKeyCount, now)
}

// recordUse returns the version from which listKeys has considered all of keys.
func (s *signatureSet) recordUse(keys []attributeindex.SignatureKey, now time.Time) (version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.uses == nil {
		s.uses = map[attributeindex.SignatureKey]signatureUse{}
	}
	for _, key := range keys {
		use, isKnown := s.uses[key]
		if !isKnown {
			// No row has a name beyond attributes.MaxSize.
			if columnName, _ := key.GetFields(); len(s.uses) >= 2*maxSignatureKeyCount || len(columnName) > attributes.MaxSize {
				continue
			}
			s.version++
			use.version = s.version
		}
		s.uses[key], version = signatureUse{now, use.version}, max(version, use.version)
	}
	return version
}

func (u signatureUse) isIdle(now time.Time) bool { return now.Sub(u.lastTime) > signatureIdleTime }

func (s *signatureSet) removeIdleKeys(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys = slices.DeleteFunc(slices.Clone(s.keys), func(key attributeindex.SignatureKey) bool { return s.uses[key].isIdle(now) })
}

// updateKeys admits candidates, up to maxCount keys.
func (s *signatureSet) updateKeys(maxCount int, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isIdle := func(key attributeindex.SignatureKey) bool { return s.uses[key].isIdle(now) }
	keys := slices.Clone(s.keys)
	for candidate := range s.uses {
		if slices.Contains(keys, candidate) || isIdle(candidate) {
			continue
		}
		if len(keys) < maxCount {
			keys = append(keys, candidate)
		} else if index := slices.IndexFunc(keys, isIdle); index >= 0 {
			keys[index] = candidate
		}
	}
	s.keys, s.keysVersion = keys[:min(len(keys), maxCount)], s.version
	maps.DeleteFunc(s.uses, func(key attributeindex.SignatureKey, _ signatureUse) bool {
		return isIdle(key) && !slices.Contains(s.keys, key)
	})
}

// storeSignatureKeys writes the node's keys to the metadata once after each change, so nodes that differ do not
// overwrite each other in turn. After a failure, the next call tries again.
func (c *Collection) storeSignatureKeys(ctx context.Context, metadata *metapb.Index) {
	keys, _ := c.signatures.listKeys()
	if slices.Equal(keys, c.storedSignatureKeys) {
		return
	}
	err := c.updateMetadata(ctx, metadata.GetCodebook().GetId(), func(index *metapb.Index) bool {
		index.SignatureKeys = nil
		for _, key := range keys {
			columnName, encoding := key.GetFields()
			index.SignatureKeys = append(index.SignatureKeys, &metapb.SignatureKey{ColumnName: []byte(columnName), Encoding: encoding})
		}
		return true
	})
	if err == nil {
		c.storedSignatureKeys = keys
	}
}
