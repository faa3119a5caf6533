package metastore

import "context"

// bucketKey holds the ID of the cluster's object store. It is written once.
const bucketKey = "/veclog/bucket"

// GetBucketID reads the ID of the cluster's object store linearizably. It returns "" if none is registered.
func (s *Store) GetBucketID(ctx context.Context) (string, error) {
	stored, err := s.etcd.readRange(ctx, bucketKey)
	if err != nil || stored.Count == 0 {
		return "", err
	}
	return string(stored.Kvs[0].Value), nil
}

// RegisterBucketID stores bucketID unless an object store is registered, and returns the stored ID.
func (s *Store) RegisterBucketID(ctx context.Context, bucketID string) (string, error) {
	response, err := s.etcd.commitTransaction(ctx, buildPutIfAbsent(bucketKey, []byte(bucketID)))
	if err != nil {
		return "", err
	}
	if !response.Succeeded {
		return string(getFirstValue(response)), nil
	}
	return bucketID, nil
}
