package metastore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// maxCallCount calls are recorded. A new one takes the key of the oldest, which can then no longer take effect.
const maxCallCount = 16_384

// ErrCallEnded means that the Call of a context cannot take effect, and has no result for this request.
var ErrCallEnded = errors.New("call_id has ended")

// Call identifies an administrative call, of whose attempts at most one takes effect.
type Call struct {
	// ID comes from BeginCall. If it is empty, each attempt is a call of its own.
	ID          string
	RequestHash uint64
}

type callContextKey struct{}

// AttachCall returns a context whose changes of the catalog are attempts of call.
func AttachCall(ctx context.Context, call Call) context.Context {
	return context.WithValue(ctx, callContextKey{}, call)
}

// GetCall returns the Call of AttachCall, or a zero one.
func GetCall(ctx context.Context) Call {
	call, _ := ctx.Value(callContextKey{}).(Call)
	return call
}

func formatCallKey(id string) string {
	slot, _, _ := strings.Cut(id, "-")
	return fmt.Sprintf("%s%.8s", callPrefix, slot)
}

// BeginCall stores a pending call and returns its ID, which cannot be guessed.
func (c *Catalog) BeginCall(ctx context.Context) (id string, _ error) {
	for {
		counted, err := c.store.etcd.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{clientv3.OpPut(callCounterKey, "", clientv3.WithPrevKV())}})
		if err != nil {
			return "", err
		}
		id = fmt.Sprintf("%d-%s", counted.Responses[0].GetResponsePut().GetPrevKv().GetVersion()%maxCallCount, rand.Text())
		var next change
		if next.putCall(&metapb.CatalogCall{Id: id}, counted.Header.Revision); next.err != nil {
			return "", next.err
		}
		if stored, err := c.store.etcd.commitTransaction(ctx, transaction{conditions: next.conditions, onSuccess: next.writes}); err != nil || stored.Succeeded {
			return id, err
		}
	}
}

// putCall requires that the key of record has not been written after readRevision.
func (c *change) putCall(record *metapb.CatalogCall, readRevision int64) {
	key := formatCallKey(record.Id)
	c.conditions = append(c.conditions, requireNoWriteAfter(key, readRevision))
	c.putMessage(key, record)
}

func (s *Store) readCall(ctx context.Context, call Call) (record *metapb.CatalogCall, readRevision int64, _ error) {
	stored, err := s.etcd.readRange(ctx, formatCallKey(call.ID))
	if record = (&metapb.CatalogCall{}); err == nil && stored.Count > 0 {
		err = record.UnmarshalVT(stored.Kvs[0].Value)
	}
	switch {
	case err != nil:
		return nil, 0, err
	case record.Id != call.ID:
		return nil, 0, fmt.Errorf("%w: %.64q is not among the last %d results of BeginCall", ErrCallEnded, call.ID, maxCallCount)
	case record.State != metapb.CatalogCall_STATE_PENDING && record.RequestHash != call.RequestHash:
		return nil, 0, fmt.Errorf("%w: %q was already used for another request", ErrCallEnded, call.ID)
	}
	return record, stored.Header.Revision, nil
}

// commitCall is commitChange for the Call of ctx. The transaction also marks that as applied, unless decide sets isPartial.
// If it is already applied, decide is not called, and the result is the resultID that was set then.
func (c *Catalog) commitCall(ctx context.Context, decide func(*change) error) (resultID uint64, err error) {
	call := GetCall(ctx)
	err = c.commitChange(ctx, func(next *change) error {
		defer func() { resultID = next.resultID }()
		if call.ID == "" {
			return decide(next)
		}
		// This read follows that of readState, so a call that is not applied here has no result there.
		record, readRevision, err := c.store.readCall(ctx, call)
		if err != nil {
			return err
		}
		if record.State == metapb.CatalogCall_STATE_APPLIED {
			next.resultID = record.ResultId
			_, err := c.Sync(ctx)
			return err
		}
		next.isResumed = record.State == metapb.CatalogCall_STATE_PARTIAL
		if err := decide(next); err != nil {
			return err
		}
		if record.State == metapb.CatalogCall_STATE_REFUSED {
			return fmt.Errorf("%w: an earlier attempt of %q was refused", ErrCallEnded, call.ID)
		}
		record = &metapb.CatalogCall{Id: call.ID, RequestHash: call.RequestHash, State: metapb.CatalogCall_STATE_APPLIED, ResultId: next.resultID}
		if next.isPartial {
			record.State, record.ResultId = metapb.CatalogCall_STATE_PARTIAL, 0
		}
		next.putCall(record, readRevision)
		return nil
	})
	return resultID, err
}

// EndCall keeps every attempt of the Call of ctx from taking effect from now on, and reports whether one has.
func (c *Catalog) EndCall(ctx context.Context) (isApplied bool, err error) {
	call := GetCall(ctx)
	if call.ID == "" {
		return false, nil
	}
	err = c.commitChange(ctx, func(next *change) error {
		record, readRevision, err := c.store.readCall(ctx, call)
		if isApplied = record.GetState() == metapb.CatalogCall_STATE_APPLIED; err == nil && !isApplied && record.State != metapb.CatalogCall_STATE_REFUSED {
			next.putCall(&metapb.CatalogCall{Id: call.ID, RequestHash: call.RequestHash, State: metapb.CatalogCall_STATE_REFUSED}, readRevision)
		}
		return err
	})
	return isApplied, err
}
