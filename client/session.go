package client

import (
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/shard"
	"github.com/gunnarsen-visual/veclog/internal/token"
)

// maxIDsPerName bounds the session of a Client that only writes while a name is dropped and created repeatedly.
const maxIDsPerName = 4

// session holds the highest position that a Client has written or read in each shard.
//
// A name maps to several collection IDs after it is dropped and created again. Responses can arrive
// out of order, so the session cannot tell which is current: it keeps all until a read finds out.
type session struct {
	mutex           sync.Mutex
	positionsByName map[string][]*collectionPositions
}

type collectionPositions struct {
	id          uint64
	formattedID string
	// positions is indexed by shard.
	positions []uint64
	// encoded caches the token of positions. It is empty after a change.
	encoded string
}

// addPosition merges a token from a response. It ignores an empty one.
func (s *session) addPosition(name, position string) {
	if position == "" {
		return
	}
	decoded, err := token.Decode(position)
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	collection := s.findOrAddCollection(name, decoded.CollectionID)
	for _, entry := range decoded.Entries {
		for int(entry.Shard) >= len(collection.positions) {
			collection.positions = append(collection.positions, 0)
		}
		if entry.Position > collection.positions[entry.Shard] {
			collection.positions[entry.Shard], collection.encoded = entry.Position, ""
		}
	}
}

func (s *session) findOrAddCollection(name string, id uint64) *collectionPositions {
	collections := s.positionsByName[name]
	for _, collection := range collections {
		if collection.id == id {
			return collection
		}
	}
	if len(collections) == maxIDsPerName {
		collections = slices.Delete(collections, 0, 1)
	}
	if s.positionsByName == nil {
		s.positionsByName = map[string][]*collectionPositions{}
	}
	collection := &collectionPositions{id: id, formattedID: shard.FormatCollectionID(id)}
	s.positionsByName[name] = append(collections, collection)
	return collection
}

// getPositions returns a token for each collection ID seen under name.
func (s *session) getPositions(name string) (collectionIDs, positions []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, collection := range s.positionsByName[name] {
		if collection.encoded == "" {
			collection.encoded = token.FromPositions(collection.id, collection.positions).Encode()
		}
		collectionIDs, positions = append(collectionIDs, collection.formattedID), append(positions, collection.encoded)
	}
	return collectionIDs, positions
}

func (s *session) removeCollection(name, collectionID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := slices.DeleteFunc(s.positionsByName[name], func(collection *collectionPositions) bool { return collection.formattedID == collectionID })
	if len(remaining) == 0 {
		delete(s.positionsByName, name)
	} else {
		s.positionsByName[name] = remaining
	}
}
