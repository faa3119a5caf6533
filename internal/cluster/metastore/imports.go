package metastore

import (
	"bytes"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Above maxImportCount records of one collection, each write removes the least recently written one.
const maxImportCount = 1024

// ImportUpdate changes the records of a collection's imports, which are identified by their producers.
type ImportUpdate struct {
	CollectionID uint64
	// Record is stored unless it is nil, or the stored one was written after SeenRevision.
	ProducerID, Record []byte
	SeenRevision       int64
	// EndedProducerID is empty, or selects a record to remove.
	EndedProducerID []byte
	ListsRecords    bool
}

// ImportState is the result of an ImportUpdate.
type ImportState struct {
	Revision int64
	IsStored bool
	Records  [][]byte
}

// UpdateImports applies update and lists the records in one transaction.
func (s *Store) UpdateImports(ctx context.Context, update ImportUpdate) (state ImportState, err error) {
	prefix := formatCollectionKey(importPrefix, update.CollectionID) + "/"
	key := fmt.Sprintf("%s%x", prefix, update.ProducerID)
	txn := transaction{conditions: []clientv3.Cmp{requireNotDropped(update.CollectionID), requireNoWriteAfter(key, update.SeenRevision)}}
	if update.Record != nil {
		if txn.onSuccess, err = s.buildImportEviction(ctx, prefix, key); err != nil {
			return state, err
		}
		txn.onSuccess = append(txn.onSuccess, clientv3.OpPut(key, string(update.Record)))
	}
	if len(update.EndedProducerID) > 0 {
		txn.onFailure = append(txn.onFailure, clientv3.OpDelete(fmt.Sprintf("%s%x", prefix, update.EndedProducerID)))
	}
	if update.ListsRecords {
		txn.onFailure = append(txn.onFailure, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	}
	txn.onSuccess = append(txn.onSuccess, txn.onFailure...)
	response, err := s.etcd.commitTransaction(ctx, txn)
	if err != nil {
		return state, err
	}
	if update.ListsRecords {
		for _, pair := range response.Responses[len(response.Responses)-1].GetResponseRange().Kvs {
			state.Records = append(state.Records, pair.Value)
		}
	}
	state.Revision, state.IsStored = response.Header.Revision, response.Succeeded && update.Record != nil
	return state, nil
}

// buildImportEviction returns the deletion that makes room for key, if one is needed.
func (s *Store) buildImportEviction(ctx context.Context, prefix, key string) ([]clientv3.Op, error) {
	stored, err := s.etcd.readRange(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err == nil && stored.Count > maxImportCount {
		stored, err = s.etcd.readRange(ctx, prefix, clientv3.WithFirstRev()...)
	}
	if err != nil || len(stored.Kvs) == 0 || string(stored.Kvs[0].Key) == key {
		return nil, err
	}
	return []clientv3.Op{clientv3.OpDelete(string(stored.Kvs[0].Key))}, nil
}

// UpdateImportHistory replaces the import history of a collection by the result of update, which may be called again with its own
// result. It requires feature version 6, and returns ErrNotFound if the collection is dropped.
func (c *Catalog) UpdateImportHistory(ctx context.Context, collectionID uint64, update func(*CatalogState) ([]byte, error)) error {
	return c.commitChange(ctx, func(next *change) error {
		if err := next.readState.checkLive(collectionID); err != nil {
			return err
		}
		history, err := update(next.readState)
		if err == nil && !bytes.Equal(history, next.readState.ImportHistories[collectionID]) {
			next.putImportHistory(collectionID, history)
		}
		return err
	})
}

func (c *change) putImportHistory(collectionID uint64, history []byte) {
	c.writes = append(c.writes, clientv3.OpPut(formatCollectionKey(importHistoryPrefix, collectionID), string(history)))
}
