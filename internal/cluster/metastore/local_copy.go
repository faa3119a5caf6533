package metastore

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// A log can be served only with its collection's schema and placement, and with the records of the log disks. Each log node
// therefore keeps a local copy of those keys, and offers it to the meta nodes while they have no quorum. `veclog declare-lost`
// rebuilds the metadata from the latest copy.
//
// Invariant: the metadata that a log needs survives for as long as the log does, but for the moment that one write of the file takes.
// Without the copy:
//
//  1. Meta node A is cut off. B and C commit a new collection, whose logs acknowledge rows.
//  2. B and C lose their disks.
//  3. A recovery from A's disk does not know the collection, so nothing reads those logs again.

const (
	// OfferInterval separates a log node's offers of its copy.
	OfferInterval = time.Second
	// placementSaveInterval paces the writes of the copy while replicas move. An outdated placement only repeats a move.
	placementSaveInterval = time.Second
	offerTimeout          = 10 * time.Second
	// markerTimeout is the longest delay of a write of the copy by its marker. The copy matters most when the quorum has just been lost.
	markerTimeout = 250 * time.Millisecond
)

// localCopy follows the catalog and the records of the log disks, and stores them in one file: an encoded
// metapb.MetadataCopy, and then its CRC-32 in little-endian order.
type localCopy struct {
	path, nodeName string
	etcd           *etcdConnection
	processID      uint64
	// changed is notified by every change, and saveNeeded by those that must not wait for placementSaveInterval.
	changed, saveNeeded wait.Signal

	// saveMutex is held for each write of the file, and guards isSpareRemoved.
	saveMutex      sync.Mutex
	isSpareRemoved bool

	mutex sync.Mutex
	// stored is the content of the file, or nil. It counts until both prefixes are listed, and while the meta nodes lack its marker.
	stored            *metapb.MetadataCopy
	catalog, logDisks prefixCopy
}

// prefixCopy implements prefixObserver. Its revision is zero until the first listing.
type prefixCopy struct {
	owner    *localCopy
	revision int64
	entries  map[string]*metapb.MetadataEntry
}

// openLocalCopy treats a corrupt file like a missing one, because the other log nodes have copies too.
func openLocalCopy(path, nodeName string, etcd *etcdConnection) *localCopy {
	c := &localCopy{path: path, nodeName: nodeName, etcd: etcd, processID: rand.Uint64(), changed: wait.NewSignal(), saveNeeded: wait.NewSignal()}
	c.catalog.owner, c.logDisks.owner = c, c
	content, err := os.ReadFile(path)
	if err == nil {
		c.stored, err = decodeLocalCopy(content)
	}
	if err != nil && !os.IsNotExist(err) {
		etcd.logger.Warn("ignoring the local copy of the metadata", "path", path, "error", err)
	}
	return c
}

func decodeLocalCopy(content []byte) (*metapb.MetadataCopy, error) {
	size := len(content) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(content[:size]) != binary.LittleEndian.Uint32(content[size:]) {
		return nil, fmt.Errorf("its %d bytes fail their checksum", len(content))
	}
	decoded := &metapb.MetadataCopy{}
	if err := decoded.UnmarshalVT(content[:size]); err != nil {
		return nil, err
	}
	return decoded, nil
}

// startFollowing keeps the file current until the Store is closed. It refuses to replace the copy of another cluster.
func (c *localCopy) startFollowing(clusterID string) error {
	if storedID := c.getCopy().GetClusterId(); storedID != "" && storedID != clusterID {
		return fmt.Errorf("%s belongs to cluster %s, but the meta nodes serve cluster %s; if they were bootstrapped again after the loss "+
			"of their disks, start them with empty directories and run `veclog declare-lost`, which keeps the rows of the logs", c.path, storedID, clusterID)
	}
	ctx := c.etcd.lifetime
	c.etcd.background.Go(func() { c.etcd.followPrefix(ctx, catalogPrefix, &c.catalog) })
	c.etcd.background.Go(func() { c.etcd.followPrefix(ctx, logDiskPrefix, &c.logDisks) })
	c.etcd.background.Go(func() { c.saveChanges(ctx) })
	return nil
}

func (p *prefixCopy) applyListing(pairs []*mvccpb.KeyValue, revision int64) {
	p.owner.mutex.Lock()
	defer p.owner.mutex.Unlock()
	p.revision, p.entries = revision, map[string]*metapb.MetadataEntry{}
	for _, pair := range pairs {
		if pair.Lease == 0 {
			p.entries[string(pair.Key)] = ConvertPair(pair)
		}
	}
	p.owner.saveNeeded.Notify()
}

func (p *prefixCopy) applyEvents(events []*clientv3.Event, revision int64) {
	p.owner.mutex.Lock()
	defer p.owner.mutex.Unlock()
	p.revision = revision
	for _, event := range events {
		key, signal := string(event.Kv.Key), p.owner.saveNeeded
		switch {
		case event.Type == clientv3.EventTypeDelete && p.entries[key] != nil:
			delete(p.entries, key)
		case event.Type == clientv3.EventTypePut && event.Kv.Lease == 0:
			if p.entries[key] = ConvertPair(event.Kv); event.IsModify() && strings.HasPrefix(key, placementPrefix) {
				signal = p.owner.changed
			}
		default:
			continue
		}
		signal.Notify()
	}
}

// ConvertPair shares the value of pair.
func ConvertPair(pair *mvccpb.KeyValue) *metapb.MetadataEntry {
	return &metapb.MetadataEntry{Key: string(pair.Key), Value: pair.Value, CreateRevision: pair.CreateRevision, ModRevision: pair.ModRevision, Version: pair.Version}
}

// getCopy returns nil if the node has none.
func (c *localCopy) getCopy() *metapb.MetadataCopy {
	// A watch can deliver events of an old disk before a request has noticed that disk.
	marker, isMarkerLacking := c.etcd.history.getMarker()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.catalog.revision == 0 || c.logDisks.revision == 0 || isMarkerLacking {
		return c.stored
	}
	entries := slices.AppendSeq(slices.Collect(maps.Values(c.catalog.entries)), maps.Values(c.logDisks.entries))
	clusterID, _ := FindCluster(entries)
	return &metapb.MetadataCopy{
		ClusterId: clusterID, Revision: c.catalog.revision, LogDisksRevision: c.logDisks.revision, Entries: entries,
		MinGeneration: c.stored.GetMinGeneration(), Marker: marker,
	}
}

// saveChanges does not wait for a hung disk when ctx ends.
func (c *localCopy) saveChanges(ctx context.Context) {
	var pacingTimer <-chan time.Time
	for {
		select {
		case <-c.changed:
			if pacingTimer == nil {
				pacingTimer = time.After(placementSaveInterval)
			}
			continue
		case <-pacingTimer:
		case <-c.saveNeeded:
		case <-ctx.Done():
			return
		}
		pacingTimer = nil
		if err := c.markAndSave(ctx); err != nil && ctx.Err() == nil {
			c.etcd.logger.Warn("could not save the local copy of the metadata", "path", c.path, "error", err)
			pacingTimer = time.After(10 * placementSaveInterval)
		}
	}
}

// markAndSave writes the file a second time if the marker is late.
func (c *localCopy) markAndSave(ctx context.Context) error {
	markErr := c.markCopy(ctx, markerTimeout)
	if err := disk.RunDetachedAction(ctx, c.saveFile); err != nil || markErr == nil {
		return err
	}
	if err := c.markCopy(ctx, maxAttemptTimeout); err != nil {
		return fmt.Errorf("commit its marker: %w", err)
	}
	return disk.RunDetachedAction(ctx, c.saveFile)
}

// markCopy commits the marker of the current copy.
func (c *localCopy) markCopy(ctx context.Context, timeout time.Duration) error {
	c.mutex.Lock()
	revision, clusterEntry := max(c.catalog.revision, c.logDisks.revision), c.catalog.entries[clusterKey]
	c.mutex.Unlock()
	cluster := &metapb.Cluster{}
	if err := cluster.UnmarshalVT(clusterEntry.GetValue()); err != nil || feature.Version(cluster.FeatureVersion) < feature.Version6 {
		return err
	}
	marker := &metapb.HistoryMarker{LogNode: c.nodeName, ProcessId: c.processID, Generation: clusterEntry.CreateRevision, Revision: revision}
	if committed, _ := c.etcd.history.getMarker(); marker.EqualVT(committed) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.etcd.commitMarker(ctx, marker)
}

func (c *localCopy) saveFile() error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if current := c.getCopy(); current != c.stored {
		return c.writeFile(current)
	}
	return nil
}

// writeFile requires saveMutex.
func (c *localCopy) writeFile(current *metapb.MetadataCopy) error {
	content, err := current.MarshalVT()
	if err == nil && !c.isSpareRemoved {
		err = disk.RemoveSpare(c.path)
		c.isSpareRemoved = err == nil
	}
	if err == nil {
		err = disk.ReplaceFileThroughSpare(c.path, binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stored = current
	return nil
}

// storeMinGeneration makes the node ignore the generations before announced, also after a restart. Its offers say so once that is durable.
func (c *localCopy) storeMinGeneration(announced *metapb.Lineage) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if current := c.getCopy(); cmp.Or(current.GetClusterId(), announced.ClusterId) != announced.ClusterId || current.GetMinGeneration() >= announced.Generation {
		return nil
	}
	c.etcd.history.raiseMinGeneration(announced.ClusterId, announced.Generation)
	next := cmp.Or(c.getCopy().CloneVT(), &metapb.MetadataCopy{})
	next.ClusterId, next.MinGeneration = announced.ClusterId, announced.Generation
	if err := c.writeFile(next); err != nil {
		return err
	}
	c.etcd.logger.Warn("ignoring the metadata before a rebuild", "min_generation", announced.Generation)
	return nil
}

// offerWithoutQuorum runs until ctx ends. It has at most one offer in flight to each meta node.
// A node without a copy sends an empty offer, which tells `veclog declare-lost` that it has no quorum.
func (c *localCopy) offerWithoutQuorum(ctx context.Context) {
	var offers sync.WaitGroup
	defer offers.Wait()
	var busyClients sync.Map
	for wait.Sleep(ctx, OfferInterval) == nil {
		if c.etcd.endpoints.quorum.IsUp() {
			continue
		}
		current := cmp.Or(c.getCopy(), &metapb.MetadataCopy{})
		for _, client := range *c.etcd.endpoints.clients.Load() {
			if _, isBusy := busyClients.LoadOrStore(client, nil); !isBusy {
				offers.Go(func() {
					defer busyClients.Delete(client)
					c.sendOffer(ctx, metapb.NewMembershipClient(client.ActiveConnection()), current)
				})
			}
		}
	}
}

// sendOffer ignores errors, because the next offer repeats it.
func (c *localCopy) sendOffer(ctx context.Context, metaNode metapb.MembershipClient, current *metapb.MetadataCopy) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	response, _ := metaNode.OfferMetadataCopy(ctx, &metapb.MetadataOffer{LogNode: c.nodeName, Copy: GetCopyHeader(current)})
	if response.GetNeedsEntries() {
		_, _ = metaNode.OfferMetadataCopy(ctx, &metapb.MetadataOffer{LogNode: c.nodeName, Copy: current})
	}
	if announced := response.GetAnnounced(); announced.GetGeneration() > current.MinGeneration {
		if err := disk.RunDetachedAction(ctx, func() error { return c.storeMinGeneration(announced) }); err != nil {
			c.etcd.logger.Warn("could not store the generation of a rebuild", "path", c.path, "error", err)
		}
	}
}

// GetCopyHeader returns source without its entries.
func GetCopyHeader(source *metapb.MetadataCopy) *metapb.MetadataCopy {
	return &metapb.MetadataCopy{
		ClusterId: source.GetClusterId(), Revision: source.GetRevision(), LogDisksRevision: source.GetLogDisksRevision(), MinGeneration: source.GetMinGeneration(),
		Marker: source.GetMarker(),
	}
}
