package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http/httptrace"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// Import refuses a directory with unfinishedMarker, or with other parts than its rowfile.ExportManifest lists.
	unfinishedMarker = rowfile.UnfinishedMarker
	successMarker    = rowfile.SuccessMarker
	partPrefix       = "part-"
	// cleanupMarkerPrefix and a random text name an export whose deletions of earlier parts may still be in flight.
	cleanupMarkerPrefix = "_cleanup-"
	// ownerMarkerPrefix and a random text name the export that is writing a directory.
	ownerMarkerPrefix = "_export-"
	// A running export replaces a file with heartbeatPrefix at each interval. It counts as ended after missedHeartbeatLimit of them.
	heartbeatPrefix          = "_heartbeat-"
	defaultHeartbeatInterval = time.Second
	missedHeartbeatLimit     = 10
)

// exportFilePattern matches the names that an export writes, and those of its temporary and spool files, which end with digits.
var exportFilePattern = regexp.MustCompile(`^(\.veclog-|\.?(part-\d{5,}(-[A-Z2-7]{26})?\.(?i:parquet|arrow|feather|ipc|(jsonl|ndjson)(\.gz|\.zstd?)?)|_temporary|_SUCCESS|_parts(-[A-Z2-7]{26})?_\w+-\d|_(export|heartbeat|cleanup)-[A-Z2-7]{26}))\d*$`)

// outputDirectory is a store that refuses every file once another export has taken its directory.
type outputDirectory struct {
	outputStore
	path, ownerKey string
	// partSuffix is random if a cleanup marker remains, so that a deletion in flight cannot name a new part.
	partSuffix string
}

var (
	errDestinationBusy  = errors.New("another export is writing to the destination")
	errDestinationTaken = errors.New("another export has taken the destination")
)

func writeNothing(io.Writer) error { return nil }

// claimDirectory takes a directory that is empty or holds only an export that has ended unfinished, which it deletes.
func claimDirectory(ctx context.Context, target destination, heartbeatInterval time.Duration) (outputDirectory, error) {
	d := outputDirectory{outputStore: target.store, path: target.path, ownerKey: target.path + ownerMarkerPrefix + rand.Text()}
	keys, err := d.List(ctx, d.path)
	if err != nil {
		return d, err
	}
	isUnfinished := slices.Contains(keys, d.path+unfinishedMarker) && !rowfile.IsCompleteExport(d.getNames(keys))
	for _, key := range keys {
		if !isUnfinished || !exportFilePattern.MatchString(strings.TrimPrefix(key, d.path)) {
			return d, fmt.Errorf("the destination already holds %q, expected an empty or new directory, or only an unfinished export", key)
		}
	}
	if isUnfinished {
		err = d.checkAbandoned(ctx, keys, heartbeatInterval)
	} else {
		err = d.outputStore.Create(ctx, d.path+unfinishedMarker, writeNothing)
	}
	if err != nil {
		return d, err
	}
	if err := d.outputStore.Create(ctx, d.ownerKey, writeNothing); err != nil {
		return d, err
	}
	isRetried, err := d.deleteAbandonedFiles(ctx, keys)
	if isRetried || len(d.filterKeys(keys, cleanupMarkerPrefix)) > 0 {
		d.partSuffix = "-" + rand.Text()
	}
	if errors.Is(err, errDestinationBusy) {
		err = errors.Join(err, d.releaseClaim(ctx, !isUnfinished))
	}
	return d, err
}

func (d outputDirectory) getNames(keys []string) []string {
	names := make([]string, len(keys))
	for index, key := range keys {
		names[index] = strings.TrimPrefix(key, d.path)
	}
	return names
}

// filterKeys returns the keys whose name starts with namePrefix.
func (d outputDirectory) filterKeys(keys []string, namePrefix string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, d.path+namePrefix) })
}

// deleteAbandonedFiles takes the sorted listing that preceded the claim. Another export may have written to the
// directory since, or may take it during a pause, so the claim is verified before each deletion.
// isRetried reports that an earlier attempt of a deletion may be in flight. The cleanup marker then remains.
func (d outputDirectory) deleteAbandonedFiles(ctx context.Context, keys []string) (isRetried bool, err error) {
	cleanupKey := d.path + cleanupMarkerPrefix + rand.Text()
	expectedKeys := slices.Sorted(slices.Values(append([]string{d.path + unfinishedMarker, d.ownerKey, cleanupKey}, keys...)))
	if err := d.abortAbandonedUploads(ctx, expectedKeys); err != nil || len(keys) == 0 {
		return false, err
	}
	if err := d.outputStore.Create(ctx, cleanupKey, writeNothing); err != nil {
		return false, err
	}
	// Both the store and the HTTP transport repeat requests.
	var requestCount atomic.Int64
	deleteCtx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { requestCount.Add(1) }})
	// In key order, the earlier owner loses its marker before its parts.
	for _, key := range keys {
		if key == d.path+unfinishedMarker || strings.HasPrefix(key, d.path+cleanupMarkerPrefix) {
			continue
		}
		if err = d.verifyClaim(ctx, expectedKeys); err != nil {
			break
		}
		if err := d.Delete(deleteCtx, key); err != nil {
			return isRetried, err
		}
		isRetried = requestCount.Swap(0) > 1 || isRetried
	}
	if isRetried {
		return true, err
	}
	return false, errors.Join(err, d.Delete(ctx, cleanupKey))
}

// abortAbandonedUploads verifies the claim after the listing, so that it aborts no upload of a later owner. An earlier
// owner completes only the uploads that it began before this claim.
func (d outputDirectory) abortAbandonedUploads(ctx context.Context, expectedKeys []string) (err error) {
	bucket, isBucket := d.outputStore.(*objectstore.S3Bucket)
	var uploads []objectstore.Upload
	if isBucket {
		if uploads, err = bucket.ListUploads(ctx, d.path+partPrefix); err != nil {
			return err
		}
	}
	err = d.verifyClaim(ctx, expectedKeys)
	for _, upload := range uploads {
		if err == nil && exportFilePattern.MatchString(strings.TrimPrefix(upload.Key, d.path)) {
			err = bucket.AbortUpload(ctx, upload)
		}
	}
	return err
}

// verifyClaim requires the markers of the claim, and no key outside the sorted expectedKeys.
func (d outputDirectory) verifyClaim(ctx context.Context, expectedKeys []string) error {
	keys, err := d.List(ctx, d.path)
	hasUnexpectedKey := slices.ContainsFunc(keys, func(key string) bool {
		_, isExpected := slices.BinarySearch(expectedKeys, key)
		return !isExpected
	})
	if err == nil && (hasUnexpectedKey || !slices.Contains(keys, d.ownerKey) || !slices.Contains(keys, d.path+unfinishedMarker)) {
		return errDestinationBusy
	}
	return err
}

// releaseClaim also removes an unfinishedMarker that this export has added to the complete output of another.
func (d outputDirectory) releaseClaim(ctx context.Context, hasCreatedMarker bool) error {
	if err := d.Delete(ctx, d.ownerKey); err != nil || !hasCreatedMarker {
		return err
	}
	keys, err := d.List(ctx, d.path)
	if err != nil || !slices.Contains(keys, d.path+successMarker) {
		return err
	}
	return d.Delete(ctx, d.path+unfinishedMarker)
}

// checkAbandoned fails unless the directory still holds exactly keys after missedHeartbeatLimit intervals. It compares no clocks.
func (d outputDirectory) checkAbandoned(ctx context.Context, keys []string, heartbeatInterval time.Duration) error {
	for range missedHeartbeatLimit {
		if err := wait.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
		current, err := d.List(ctx, d.path)
		if err != nil {
			return err
		}
		if !slices.Equal(current, keys) {
			return errDestinationBusy
		}
	}
	return nil
}

// startHeartbeats changes the directory's listing at each interval, until stop is called. A failure only permits a takeover.
func (d outputDirectory) startHeartbeats(ctx context.Context, interval time.Duration) (stop func()) {
	sleepContext, cancel := context.WithCancel(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		for sleepContext.Err() == nil {
			key := d.path + heartbeatPrefix + rand.Text()
			_ = d.outputStore.Create(ctx, key, writeNothing)
			_ = wait.Sleep(sleepContext, interval)
			_ = d.Delete(ctx, key)
		}
	})
	return func() {
		cancel()
		heartbeats.Wait()
	}
}

func (d outputDirectory) verifyOwnership(ctx context.Context) error {
	keys, err := d.List(ctx, d.path)
	if err == nil && !slices.Equal(d.filterKeys(keys, ownerMarkerPrefix), []string{d.ownerKey}) {
		return errDestinationTaken
	}
	return err
}

// createWhileOwned stores a part so that the next owner can cancel it: by deleting its temporary file, or by aborting its upload.
func (d outputDirectory) createWhileOwned(ctx context.Context, key string, write func(io.Writer) error) error {
	if bucket, isBucket := d.outputStore.(*objectstore.S3Bucket); isBucket && strings.HasPrefix(key, d.path+partPrefix) {
		return bucket.CreateAbortably(ctx, key, write, d.verifyOwnership)
	}
	return d.outputStore.Create(ctx, key, func(output io.Writer) error {
		if err := write(output); err != nil {
			return err
		}
		return d.verifyOwnership(ctx)
	})
}

// Create verifies the ownership again after the upload, which a store cannot make conditional on another key.
func (d outputDirectory) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	if err := d.createWhileOwned(ctx, key, write); errors.Is(err, objectstore.ErrAborted) {
		return errors.Join(errDestinationTaken, err)
	} else if err != nil {
		return err
	}
	err := d.verifyOwnership(ctx)
	if errors.Is(err, errDestinationTaken) {
		d.deleteLatePart(ctx, key)
	}
	return err
}

// deleteLatePart deletes key if it is a part that the directory's complete export does not list. An unfinished export
// finds the part in markComplete. If the deletion fails, import refuses the directory.
func (d outputDirectory) deleteLatePart(ctx context.Context, key string) {
	keys, err := d.List(ctx, d.path)
	if err != nil || !strings.HasPrefix(key, d.path+partPrefix) || !slices.Contains(keys, d.path+successMarker) {
		return
	}
	manifests := rowfile.ParseExportManifests(d.getNames(keys))
	if len(manifests) > 0 && !slices.ContainsFunc(manifests, func(m rowfile.ExportManifest) bool { return m.HasPart(strings.TrimPrefix(key, d.path)) }) {
		_ = d.Delete(ctx, key)
	}
}

// markComplete fails if an earlier owner has stored a part that it was uploading when it lost the directory.
func (d outputDirectory) markComplete(ctx context.Context, manifest rowfile.ExportManifest) error {
	keys, err := d.List(ctx, d.path)
	if err != nil {
		return err
	}
	if names := d.getNames(d.filterKeys(keys, partPrefix)); len(names) != manifest.PartCount || slices.ContainsFunc(names, func(name string) bool { return !manifest.HasPart(name) }) {
		return fmt.Errorf("the destination holds %d parts, expected %d of this export; another export has written to it", len(names), manifest.PartCount)
	}
	for _, name := range []string{manifest.FormatMarkerName(), successMarker} {
		if err := d.Create(ctx, d.path+name, writeNothing); err != nil {
			return err
		}
	}
	for _, key := range append(d.filterKeys(keys, cleanupMarkerPrefix), d.ownerKey, d.path+unfinishedMarker) {
		if err := d.Delete(ctx, key); err != nil {
			return err
		}
	}
	return nil
}
