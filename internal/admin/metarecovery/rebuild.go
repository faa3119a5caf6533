package metarecovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// shardConcurrency is the number of shards whose objects are read at once.
const shardConcurrency = 16

// planRebuild chooses a generation and a target, unless plan has them.
func (c *Cluster) planRebuild(ctx context.Context, current *survey, plan *Plan) error {
	if c.Objects == nil {
		return errors.New("most meta disks are lost or outdated, so the metadata must be rebuilt, which requires --object-store")
	}
	identity, err := bucket.ReadIdentity(ctx, c.Objects)
	if err != nil {
		return fmt.Errorf("read the object store's identity: %w", err)
	}
	metaDiskCopies, logNodeCopies := current.listCopies(identity.ClusterID)
	if len(metaDiskCopies)+len(logNodeCopies) == 0 {
		return fmt.Errorf("no meta disk and no log node has the metadata of cluster %s, which owns the object store; check --object-store, and start the log nodes. "+
			"If they have lost their disks too, or last ran an earlier release, only `veclog restore` remains, and it returns only the flushed rows", identity.ClusterID)
	}
	storeCatalog, err := readLatestCatalog(ctx, c.Objects)
	if err != nil {
		return err
	}
	if plan.lineage == nil {
		reservedGeneration, err := bucket.FindReservedGeneration(ctx, c.Objects)
		if err != nil {
			return err
		}
		generation := metastore.ChooseGeneration(slices.Concat(metaDiskCopies, logNodeCopies), max(storeCatalog.Revision, reservedGeneration))
		plan.lineage = &metapb.Lineage{ClusterId: identity.ClusterID, Generation: generation}
	}
	draft, err := metastore.NewRecoveryDraft(metaDiskCopies, logNodeCopies, plan.lineage.Generation)
	if err != nil {
		return err
	}
	silentLogNodes := current.listSilentLogNodes(draft.State, 0)
	err = cmp.Or(draft.SetBucketID(identity.BucketID), c.checkNoEarlierReleaseRuns(ctx, draft.State),
		checkLogNodesAreDeclared(silentLogNodes, plan.declaredNodes), plan.chooseTarget(current, draft.State))
	if err != nil {
		return err
	}
	plan.CatalogRevision, plan.CollectionNames = draft.State.Revision, nil
	plan.Risks = []string{
		"A change of the catalog, such as a new alias or a drop, that reached neither the remaining meta and log nodes nor the object store is lost. " +
			"Repeat any change of a setting, above all of a tombstone retention, that no flush has followed.",
		"Every node restarts itself, so calls wait or fail for that long.",
	}
	if len(plan.LostEndpoints) > 0 {
		plan.Risks = append(plan.Risks, "The named nodes must be stopped. If they serve other nodes behind a partition, both sides delete objects that the other needs.")
	}
	if len(silentLogNodes) > 0 {
		plan.Risks = append(plan.Risks, fmt.Sprintf("The log nodes %s have offered no copy of the metadata.", strings.Join(silentLogNodes, ", ")))
	}
	if err := cmp.Or(c.recoverCollections(ctx, draft, storeCatalog, plan), c.reportUnknownCollections(ctx, draft, storeCatalog, plan)); err != nil {
		return err
	}
	plan.installation, err = draft.BuildRequest()
	return err
}

// checkLogNodesAreDeclared refuses a rebuild while a log node may still have a meta quorum. Otherwise:
//
//  1. A partition isolates meta node A and this command. All other nodes serve.
//  2. The command reads the manifests and installs them on A. The flush nodes meanwhile replace their segments, and the logs are truncated.
//  3. The partition heals, and all nodes follow A. Its manifests name deleted segments, and their replacements count as garbage.
func checkLogNodesAreDeclared(silentLogNodes, declaredNodes []string) error {
	undeclared := slices.DeleteFunc(slices.Clone(silentLogNodes), func(name string) bool { return slices.Contains(declaredNodes, name) })
	if len(undeclared) > 0 {
		return fmt.Errorf("the log nodes %s have not reported that they lack a meta quorum, and a rebuild loses rows if they still have one behind a partition; "+
			"start or reconnect them, or pass their names as arguments if they are stopped", strings.Join(undeclared, " "))
	}
	return nil
}

// readLatestCatalog returns the zero value if the store has none.
func readLatestCatalog(ctx context.Context, store objectstore.Store) (bucket.Catalog, error) {
	revisions, err := bucket.ListCatalogs(ctx, store)
	if err != nil || len(revisions) == 0 {
		return bucket.Catalog{}, err
	}
	return bucket.ReadCatalog(ctx, store, slices.Max(revisions))
}

// checkNoEarlierReleaseRuns refuses a process that would not notice the recovery, and would act on the lost history.
// One that was restarted without a quorum has not served yet, and does not answer.
func (c *Cluster) checkNoEarlierReleaseRuns(ctx context.Context, state *metastore.CatalogState) error {
	connections := rpc.NewPool(c.Meta.DialOptions...)
	defer connections.Close()
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	runningNames := node.SelectConcurrently(state.ListNodesBelowFeatureVersion(feature.Version5), func(name string) bool {
		connection, err := connections.Get(rpc.Identity{ClusterID: state.ClusterID, NodeName: name}, state.Nodes[name].Address)
		if err == nil {
			_, err = nodepb.NewMonitorClient(connection).GetAliasesRevision(ctx, &nodepb.GetAliasesRevisionRequest{})
		}
		return err == nil
	})
	if len(runningNames) > 0 {
		return fmt.Errorf("the nodes %s run an earlier release, which cannot follow a recovery of the metadata; restart them with this one", strings.Join(runningNames, ", "))
	}
	return nil
}

// chooseTarget takes the first name, so that concurrent commands choose the same node.
func (p *Plan) chooseTarget(current *survey, state *metastore.CatalogState) error {
	if p.TargetName != "" {
		return nil
	}
	for _, endpoint := range current.listEndpoints() {
		if name := current.descriptions[endpoint].Name; name != "" && !state.Draining[name] && (p.TargetName == "" || name < p.TargetName) {
			p.TargetName, p.targetEndpoint = name, endpoint
		}
	}
	if p.TargetName == "" {
		return errors.New("every meta node that answers is drained or a learner; start another one with an empty directory")
	}
	return nil
}

// recoverCollections gives each shard a manifest that reaches every position that a lost one may have had, and each
// collection its latest settings, aliases and snapshots.
func (c *Cluster) recoverCollections(ctx context.Context, draft *metastore.RecoveryDraft, storeCatalog bucket.Catalog, plan *Plan) error {
	state := draft.State
	var keptIDs []uint64
	for _, id := range slices.Sorted(maps.Keys(state.Collections)) {
		collection := state.Collections[id]
		if storeCatalog.Revision > state.Revision && !storeCatalog.Contains(id) && !state.SoftDeleted[id] {
			draft.OmitCollection(collection)
			plan.Risks = append(plan.Risks, fmt.Sprintf("Collection %q was dropped after the latest copy of the metadata. It stays dropped, and what remains of it is not erased.", collection.Name))
			continue
		}
		if err := c.recoverManifests(ctx, draft, collection); err != nil {
			return fmt.Errorf("collection %q: %w", collection.Name, err)
		}
		if keptIDs = append(keptIDs, id); !state.SoftDeleted[id] {
			plan.CollectionNames = append(plan.CollectionNames, collection.Name)
		}
	}
	slices.Sort(plan.CollectionNames)
	recoverWriteStates(draft, keptIDs, plan)
	return cmp.Or(c.recoverSettings(ctx, draft, keptIDs, plan), c.recoverAliases(ctx, draft, plan), c.recoverSnapshots(ctx, draft, keptIDs, plan))
}

func (c *Cluster) recoverManifests(ctx context.Context, draft *metastore.RecoveryDraft, collection *metapb.Collection) error {
	manifests := make([]manifest.Manifest, collection.ShardCount)
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardConcurrency)
	for index := range collection.ShardCount {
		shards.Go(func() error {
			objects := bucket.NewShard(c.Objects, collection, index)
			surviving, err := draft.GetManifest(objects.ID)
			if err == nil {
				manifests[index], err = recoverManifest(ctx, objects, surviving)
			}
			if err != nil {
				return fmt.Errorf("shard %d: %w", index, err)
			}
			// No log can be read without a meta quorum, so the next owner compares it with the segments.
			isAdvanced := manifests[index].Checkpoint > surviving.Checkpoint
			manifests[index].IsLogUnverified = surviving.IsLogUnverified || isAdvanced && draft.State.FeatureVersion >= feature.Version6
			return nil
		})
	}
	err := shards.Wait()
	for index, recovered := range manifests {
		err = cmp.Or(err, draft.PutManifest(shard.ID{Collection: collection.Id, Index: uint32(index)}, recovered))
	}
	return err
}

// recoverManifest returns surviving, which is zero without a meta disk, unless the store shows a later state. The log may be truncated
// up to any committed checkpoint, and a segment may be deleted once a later manifest has a copy in the store. No flush node
// starts a deletion without a quorum, so the result stays intact.
func recoverManifest(ctx context.Context, objects bucket.Shard, surviving manifest.Manifest) (manifest.Manifest, error) {
	listing, err := objects.ListObjects(ctx)
	if err != nil {
		return surviving, err
	}
	hasLaterCopy := slices.ContainsFunc(listing.CopyVersions, func(version uint64) bool { return version > surviving.Version })
	hasLaterRows := slices.ContainsFunc(listing.Segments, func(id manifest.SegmentID) bool { return id.End > surviving.Checkpoint })
	if !hasLaterCopy && !hasLaterRows {
		return surviving, objects.CheckSegmentsListed(ctx, surviving.Segments)
	}
	recovered := manifest.Manifest{Owner: surviving.Owner}
	if recovered.Segments, recovered.Statistics, err = objects.RecoverState(ctx); err != nil {
		return recovered, err
	}
	if count := len(recovered.Segments); count > 0 {
		recovered.Checkpoint = recovered.Segments[count-1].End
	}
	if recovered.Checkpoint < surviving.Checkpoint {
		return recovered, fmt.Errorf("%w: its segments end at position %d, but position %d was committed", bucket.ErrCorrupt, recovered.Checkpoint, surviving.Checkpoint)
	}
	if recovered.Tombstones, err = recoverTombstones(ctx, objects, listing, surviving, recovered); err != nil {
		return recovered, err
	}
	// The seals after the manifest copy may hold deletes, whose rows must still be erased.
	statistics := &recovered.Statistics
	statistics.OldestDeleteUnixMillis = cmp.Or(statistics.OldestDeleteUnixMillis, surviving.Statistics.OldestDeleteUnixMillis, time.Now().UnixMilli())
	return recovered, objects.CheckSegmentsListed(ctx, recovered.Segments)
}

// recoverTombstones continues the manifest copy from which recovered has its segments. The seals after that copy lack no tombstone.
func recoverTombstones(
	ctx context.Context, objects bucket.Shard, listing manifest.Listing, surviving, recovered manifest.Manifest,
) (manifest.Tombstones, error) {
	base, err := objects.FindNewestManifestCopy(ctx, listing.CopyVersions, func(manifest.Manifest) bool { return true })
	isContinued := len(base.Segments) <= len(recovered.Segments) && slices.Equal(base.Segments, recovered.Segments[:len(base.Segments)])
	if err != nil || !isContinued || base.Version == 0 && len(listing.CopyVersions) > 0 {
		return manifest.Tombstones{}, err
	}
	tombstones := base.Tombstones
	tombstones.CompleteSpan += recovered.Checkpoint - base.Checkpoint
	if surviving.Version > base.Version {
		tombstones.Ages = surviving.Tombstones.Ages
	}
	return tombstones, nil
}

// reportUnknownCollections names the collections that were created after every surviving copy. Their placement is lost with the
// metadata, and a new one would create their Raft groups a second time.
func (c *Cluster) reportUnknownCollections(ctx context.Context, draft *metastore.RecoveryDraft, storeCatalog bucket.Catalog, plan *Plan) error {
	state := draft.State
	ids, err := bucket.ListCollections(ctx, c.Objects)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if state.Restores[id] != nil && storeCatalog.Contains(id) {
			// The restore was published since, and its expiry would delete the rows that were flushed afterwards.
			draft.OmitCollectionKeys(id)
		} else if state.Collections[id] != nil || state.Dropped[id] || state.Restores[id] != nil {
			continue
		}
		schema, err := bucket.ReadSchema(ctx, c.Objects, id)
		if errors.Is(err, objectstore.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if schema.Revision > state.Revision || storeCatalog.Contains(id) {
			plan.Risks = append(plan.Risks, fmt.Sprintf("Collection %q was created after the latest copy of the metadata, so ITS UNFLUSHED ROWS ARE LOST, unless you first start a log node "+
				"that has a later copy. `veclog restore --from STORE --collection %[1]s` returns its flushed rows.", schema.Name))
		}
	}
	return nil
}
