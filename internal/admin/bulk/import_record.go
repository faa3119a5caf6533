package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// A running import renews its record at each recordInterval. It counts as interrupted after missedRenewalLimit of them.
	recordInterval     = 500 * time.Millisecond
	missedRenewalLimit = 20
	// recordRemovalTimeout bounds the end of an import. A record that remains only delays the next one.
	recordRemovalTimeout = 3 * time.Second
)

// importRecord is an import's record in the cluster, by which imports on any machine find each other. Without it:
//
//  1. An import sends a batch with an early row of key k, which a network fault delays. The import is killed.
//  2. The repeated import writes the last row of k, and succeeds.
//  3. The delayed batch commits, and k has its early row again.
//
// Invariant: before an import writes, each earlier import has ended, has proved that it still runs, or has a closed
// producer, whose batches cannot commit. docs/formats/import-checkpoint.md describes the protocol.
type importRecord struct {
	target     ImportTarget
	collection client.Collection
	// firstRevision is that of the first write of the record.
	firstRevision int64

	mutex          sync.Mutex
	seenRevision   int64
	attributeTypes map[string]string
}

// sendRequest completes the collection of request.
func (r *importRecord) sendRequest(ctx context.Context, request *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error) {
	request.Collection, request.ExpectedId = r.collection.Name, r.collection.ID
	response, err := r.target.RecordImport(ctx, request)
	if failure, _ := errors.AsType[*client.Error](err); failure != nil && (failure.Retryable || failure.Code == codes.DeadlineExceeded) {
		err = fmt.Errorf("%w; imports find each other through a majority of meta nodes, so repeat this one when a gateway of --address reaches them, or raise --timeout", err)
	}
	return response, err
}

// renewRecord stores the record with addedTypes. If listsRecords is set, it returns those that other imports had then.
func (r *importRecord) renewRecord(ctx context.Context, addedTypes map[string]string, listsRecords bool) ([]*veclogv1.ImportRecord, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.Copy(r.attributeTypes, addedTypes)
	for producerID := r.target.GetProducerID(); ; {
		response, err := r.sendRequest(ctx, &veclogv1.RecordImportRequest{
			Record:       &veclogv1.ImportRecord{ProducerId: producerID[:], SeenRevision: r.seenRevision, AttributeTypes: r.attributeTypes},
			ListsRecords: listsRecords,
		})
		if err != nil {
			return nil, err
		}
		if r.seenRevision = response.Revision; response.IsStored {
			return slices.DeleteFunc(response.Records, func(other *veclogv1.ImportRecord) bool { return bytes.Equal(other.ProducerId, producerID[:]) }), nil
		}
	}
}

func (r *importRecord) removeRecord(ctx context.Context, producerID [16]byte) error {
	_, err := r.sendRequest(ctx, &veclogv1.RecordImportRequest{EndedProducerId: producerID[:]})
	return err
}

// runFenced calls write once no batch of an interrupted import into the collection can commit any more.
func (i *importer) runFenced(ctx context.Context, write func(context.Context) error) error {
	others, endRecord, err := i.startRecord(ctx)
	if err != nil {
		return err
	}
	defer endRecord()
	i.hasMetOtherImports = len(others) > 0
	if err := i.closeUnresponsiveProducers(ctx, others); err != nil {
		return fmt.Errorf("stop the batches of an interrupted import: %w", err)
	}
	err = write(ctx)
	if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Code == codes.FailedPrecondition {
		err = fmt.Errorf("%w\nAn import that starts stops any other that is paused, or cannot reach the meta nodes through its gateways, for %v.", err, missedRenewalLimit*recordInterval) //nolint:staticcheck // The error is a paragraph.
	}
	return err
}

func (i *importer) closeProducer(ctx context.Context, producerID [16]byte) error {
	return i.target.CloseProducer(ctx, i.collection.Name, i.collection.ID, producerID)
}

// startRecord renews the import's record until endRecord is called, and returns the records of the other imports.
// endRecord keeps the record of an import whose batches may still be in transit.
// An import must not write without its record: it would find no interrupted import, and no later one would find it.
func (i *importer) startRecord(ctx context.Context) (others []*veclogv1.ImportRecord, endRecord func(), err error) {
	record := &importRecord{target: i.target, collection: i.collection, attributeTypes: map[string]string{}}
	if others, err = record.renewRecord(ctx, nil, true); err != nil {
		return nil, nil, fmt.Errorf("record the import: %w", err)
	}
	i.record, record.firstRevision = record, record.seenRevision
	// A canceled renewal could follow the removal, so the last one gets time to end.
	callContext, cancelCalls := context.WithCancel(context.WithoutCancel(ctx))
	sleepContext, cancelSleep := context.WithCancel(callContext)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for wait.Sleep(sleepContext, recordInterval) == nil {
			_, _ = record.renewRecord(callContext, nil, false) // A failure only lets another import stop this one.
		}
	})
	return others, func() {
		defer cancelCalls()
		defer time.AfterFunc(recordRemovalTimeout, cancelCalls).Stop()
		cancelSleep()
		renewals.Wait()
		if !i.hasUnfencedWrites {
			_ = record.removeRecord(callContext, i.target.GetProducerID())
		}
	}, nil
}

// closeUnresponsiveProducers waits until each of others has ended, or has renewed its record with a revision that it cannot have
// seen before this import began. It closes the producers of the rest.
func (i *importer) closeUnresponsiveProducers(ctx context.Context, others []*veclogv1.ImportRecord) error {
	undecidedRevisions := map[[16]byte]int64{}
	for _, other := range others {
		undecidedRevisions[[16]byte(other.ProducerId)] = other.SeenRevision
	}
	for missedCount := 0; len(undecidedRevisions) > 0 && missedCount < missedRenewalLimit; missedCount++ {
		if missedCount == missedRenewalLimit/4 {
			i.options.ReportNotice("Another import into the collection does not respond. It is stopped unless it does within a few seconds.")
		}
		if err := wait.Sleep(ctx, recordInterval); err != nil {
			return err
		}
		current, err := i.record.sendRequest(ctx, &veclogv1.RecordImportRequest{ListsRecords: true})
		if err != nil {
			return err
		}
		earlierRevisions := undecidedRevisions
		undecidedRevisions = map[[16]byte]int64{}
		for _, other := range current.Records {
			if earlier, exists := earlierRevisions[[16]byte(other.ProducerId)]; exists && other.SeenRevision < i.record.firstRevision {
				// An answer takes two renewals, and on a slow link each gets the whole time.
				if undecidedRevisions[[16]byte(other.ProducerId)] = other.SeenRevision; other.SeenRevision > earlier {
					missedCount = 0
				}
			}
		}
	}
	for producerID := range undecidedRevisions {
		if err := i.closeProducer(ctx, producerID); err != nil {
			return err
		}
		if err := i.record.removeRecord(ctx, producerID); err != nil {
			return err
		}
	}
	return nil
}
