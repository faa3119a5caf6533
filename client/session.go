package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// maxIDsPerName bounds the session of a Client that only writes while a name is dropped and created repeatedly.
const maxIDsPerName = 4

// detachedName, which no collection can have, holds the collections that were last removed from a name.
// The former target of an alias can still be read under its own name.
const detachedName = ""

// detachedRetention is far longer than the second after which every read includes a write without its token.
const detachedRetention = time.Minute

// session holds the highest position that a Client has written or read in each shard.
//
// A name maps to several collection IDs after it is dropped and created again. Responses can arrive
// out of order, so the current ID is unknown: the session keeps all until a read identifies it.
// A collection and its aliases share one collectionPositions.
type session struct {
	// Positions of known shards advance under the read lock, so concurrent writes do not wait for one another.
	mutex           sync.RWMutex
	positionsByName map[string][]*collectionPositions
}

type collectionPositions struct {
	id              uint64
	formattedID     string
	hasSeveralNames bool
	// detachTime is when the collection was last removed from a name.
	detachTime time.Time
	// positions is indexed by shard. Only the holder of the write lock resizes it or reads it as a whole.
	positions []atomic.Uint64
	// encoded is the token of positions, unless isChanged is set.
	encoded   string
	isChanged atomic.Bool
}

// addPosition merges a token from a response, and returns its collection. It ignores an empty one, and returns nil.
func (s *session) addPosition(name, position string) *collectionPositions {
	if position == "" {
		return nil
	}
	decoded, err := token.Borrow(position)
	defer decoded.Release()
	if err != nil {
		return nil
	}
	if collection := s.advanceKnownShards(name, decoded.Token); collection != nil {
		return collection
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	collection := s.findOrAddCollection(name, decoded.CollectionID)
	for !collection.advancePositions(decoded.Entries) {
		collection.positions = append(collection.positions, atomic.Uint64{})
	}
	return collection
}

// advanceKnownShards returns nil, without a change, unless the session has every shard of position.
func (s *session) advanceKnownShards(name string, position token.Token) *collectionPositions {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, collection := range s.positionsByName[name] {
		if collection.id == position.CollectionID && collection.advancePositions(position.Entries) {
			return collection
		}
	}
	return nil
}

// advancePositions returns false, without a change, if positions is too short for the ascending entries.
func (c *collectionPositions) advancePositions(entries []token.Entry) bool {
	if len(entries) > 0 && int(entries[len(entries)-1].Shard) >= len(c.positions) {
		return false
	}
	for _, entry := range entries {
		if parallel.StoreMaximum(&c.positions[entry.Shard], entry.Position) && !c.isChanged.Load() {
			c.isChanged.Store(true)
		}
	}
	return true
}

func (s *session) findOrAddCollection(name string, id uint64) *collectionPositions {
	collections := s.positionsByName[name]
	for _, collection := range collections {
		if collection.id == id {
			return collection
		}
	}
	if name != detachedName && len(collections) == maxIDsPerName {
		s.detachCollection(collections[0])
		collections = collections[1:]
	}
	if s.positionsByName == nil {
		s.positionsByName = map[string][]*collectionPositions{}
	}
	collection := &collectionPositions{id: id, formattedID: shard.FormatCollectionID(id)}
	for _, others := range s.positionsByName {
		if index := slices.IndexFunc(others, func(other *collectionPositions) bool { return other.id == id }); index >= 0 {
			collection, others[index].hasSeveralNames = others[index], true
		}
	}
	s.positionsByName[name] = append(collections, collection)
	return collection
}

// detachCollection must precede the removal of collection from a name.
func (s *session) detachCollection(collection *collectionPositions) {
	collection.detachTime = time.Now()
	s.positionsByName[detachedName] = slices.DeleteFunc(s.positionsByName[detachedName], func(other *collectionPositions) bool {
		return time.Since(other.detachTime) > detachedRetention
	})
	s.findOrAddCollection(detachedName, collection.id)
}

// getPositions returns a token for each collection ID seen under name.
func (s *session) getPositions(name string) (collectionIDs, positions []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, collection := range s.positionsByName[name] {
		if collection.isChanged.Swap(false) || collection.encoded == "" {
			collection.encoded = token.EncodePositions(collection.id, cast.Slice[uint64](collection.positions))
		}
		collectionIDs, positions = append(collectionIDs, collection.formattedID), append(positions, collection.encoded)
	}
	return collectionIDs, positions
}

// hasUnsentPositions reports whether a read that sent the tokens of sentIDs has lacked positions that the session holds
// under another name. That shows only once its response has revealed the target of an alias, which is collection or nil.
func (s *session) hasUnsentPositions(collection *collectionPositions, sentIDs []string) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return collection != nil && collection.hasSeveralNames && !slices.Contains(sentIDs, collection.formattedID)
}

func (s *session) removeCollection(name, collectionID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	collections := s.positionsByName[name]
	index := slices.IndexFunc(collections, func(collection *collectionPositions) bool { return collection.formattedID == collectionID })
	if index < 0 {
		return
	}
	s.detachCollection(collections[index])
	if remaining := slices.Delete(collections, index, index+1); len(remaining) == 0 {
		delete(s.positionsByName, name)
	} else {
		s.positionsByName[name] = remaining
	}
}
