// Package devcluster runs a cluster on loopback, with every node as a child process.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/gunnarsen-visual/veclog/internal/base/ports"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

const (
	clusterFileName = "cluster.json"
	lockTimeout     = time.Second
	// shutdownTimeout is short because no node remains to take over its shards or leaderships, and every role survives SIGKILL.
	shutdownTimeout = 2 * time.Second
)

// Cluster supervises the nodes of one data directory. It is safe for concurrent use.
type Cluster struct {
	config   Config
	security security.Policy
	lock     *flock.Flock
	stopOnce sync.Once
	// stopping is closed, under mutex, by Stop. No process starts afterwards.
	stopping    chan struct{}
	supervisors sync.WaitGroup

	mutex  sync.Mutex
	layout *layout
	ports  *ports.Allocator
	nodes  []*supervisedNode
	// ready is set when Start succeeds. Until then an exit fails Start, and cluster.json is absent.
	ready bool
}

// Start starts every node, bootstraps a new directory and returns once all nodes are ready. The
// cluster outlives ctx, until Stop.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	policy, err := security.Open(config.Security)
	if err != nil {
		return nil, err
	}
	lock, err := lockDirectory(ctx, config.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		config: config, security: policy, lock: lock, stopping: make(chan struct{}),
		ports: ports.NewAllocator(config.getPath(layoutFileName)),
	}
	if policy.IsEnabled() {
		reloadContext, stopReloading := context.WithCancel(context.Background())
		go policy.ReloadPeriodically(reloadContext, config.Logger)
		go func() {
			<-c.stopping
			stopReloading()
		}()
	}
	if err = c.startAllNodes(ctx); err == nil {
		err = c.completeStart(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func lockDirectory(ctx context.Context, directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	lock := flock.New(filepath.Join(directory, "LOCK"))
	_, err := lock.TryLockContext(ctx, pollInterval)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("data directory %s is locked by another process", directory)
	}
	return lock, err
}

func (c *Cluster) startAllNodes(ctx context.Context) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := errors.Join(os.MkdirAll(c.config.getPath(logDirectoryName), 0o700), os.RemoveAll(c.config.getPath(clusterFileName))); err != nil {
		return err
	}
	if c.layout, err = readLayout(c.config.DataDirectory); err != nil {
		return err
	}
	if err := c.layout.claimObjectStore(c.config); err != nil {
		return err
	}
	if err := c.acquireStoredPorts(ctx); err != nil {
		return err
	}
	for _, role := range roles {
		nodeCount, err := c.config.resolveNodeCount(role, len(c.layout.listNodes(role)))
		for err == nil && len(c.layout.listNodes(role)) < nodeCount {
			_, err = c.extendLayout(role)
		}
		if err != nil {
			return err
		}
	}
	if err := c.writeLayout(); err != nil {
		return err
	}
	for _, layout := range c.layout.Nodes {
		if err := c.startNewNode(layout); err != nil {
			return err
		}
	}
	return nil
}

// extendLayout adds a node of role to c.layout. The caller holds c.mutex.
func (c *Cluster) extendLayout(role string) (nodeLayout, error) {
	added, err := c.allocateNode(role, len(c.layout.listNodes(role)), c.layout.listPorts())
	if err == nil {
		c.layout.Nodes = append(c.layout.Nodes, added)
	}
	return added, err
}

// AddNode starts one more node of role and waits until it is ready.
func (c *Cluster) AddNode(ctx context.Context, role string) (Node, error) {
	if !slices.Contains(roles, role) {
		return Node{}, fmt.Errorf("role is %q, expected one of %v", role, roles)
	}
	name, err := c.startAddedNode(role)
	if err != nil {
		return Node{}, err
	}
	// No node joins an only voter whose --meta-endpoints omit it.
	if metaNodes := c.Nodes(metapb.RoleMeta); role == metapb.RoleMeta && len(metaNodes) == 2 {
		if err := cmp.Or(c.StopNode(metaNodes[0].Name), c.StartNode(ctx, metaNodes[0].Name)); err != nil {
			return Node{}, err
		}
	}
	if err := c.WaitUntilReady(ctx, name); err != nil {
		return Node{}, err
	}
	return c.GetNode(name)
}

func (c *Cluster) startAddedNode(role string) (name string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added, err := c.extendLayout(role)
	if err != nil {
		return "", err
	}
	if err := c.writeLayout(); err != nil {
		return "", err
	}
	return added.getName(), c.startNewNode(added)
}

// Stop ends every node, meta nodes last, and unlocks the directory. It may be called repeatedly.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.mutex.Lock()
		close(c.stopping)
		c.mutex.Unlock()
		for _, stopMeta := range []bool{false, true} {
			var stops sync.WaitGroup
			for _, node := range c.Nodes() {
				if (node.Role == metapb.RoleMeta) == stopMeta {
					stops.Go(func() { _ = c.terminateNode(node.Name, syscall.SIGTERM, shutdownTimeout) })
				}
			}
			stops.Wait()
		}
		c.supervisors.Wait()
		os.Remove(c.config.getPath(clusterFileName))
		c.ports.ReleaseBlocks()
		c.lock.Close()
	})
}

// Nodes returns the nodes that have one of the given roles, or all nodes if no role is given.
func (c *Cluster) Nodes(roles ...string) []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listNodes(roles...)
}

// listNodes is Nodes for a caller that holds c.mutex.
func (c *Cluster) listNodes(roles ...string) []Node {
	var nodes []Node
	for _, node := range c.nodes {
		if len(roles) == 0 || slices.Contains(roles, node.layout.Role) {
			nodes = append(nodes, node.getStatus())
		}
	}
	return nodes
}

// GetNode returns the named node.
func (c *Cluster) GetNode(name string) (status Node, err error) {
	err = c.withNode(name, func(node *supervisedNode) error {
		status = node.getStatus()
		return nil
	})
	return status, err
}

// GetGRPCAddresses returns the public gRPC address of every gateway.
func (c *Cluster) GetGRPCAddresses() (addresses []string) {
	for _, gateway := range c.Nodes(metapb.RoleGateway) {
		addresses = append(addresses, gateway.GRPCAddress)
	}
	return addresses
}

// GetHTTPAddresses returns the public HTTP address of every gateway.
func (c *Cluster) GetHTTPAddresses() (addresses []string) {
	for _, gateway := range c.Nodes(metapb.RoleGateway) {
		addresses = append(addresses, gateway.HTTPAddress)
	}
	return addresses
}

// GetMetaEndpoints returns the etcd client address of every meta node.
func (c *Cluster) GetMetaEndpoints() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.layout.listMetaEndpoints()
}

// GetObjectStoreURL returns the object store of the query and flush nodes.
func (c *Cluster) GetObjectStoreURL() string {
	return cmp.Or(c.layout.ObjectStore, c.config.getDefaultObjectStore())
}

// writeLayout and writeClusterFile require c.mutex.
func (c *Cluster) writeLayout() error {
	return writeJSONFile(c.config.getPath(layoutFileName), c.layout)
}

func (c *Cluster) writeClusterFile() error {
	gateway := c.listNodes(metapb.RoleGateway)[0]
	return writeJSONFile(c.config.getPath(clusterFileName), struct {
		HTTPAddress   string   `json:"http_address"`
		GRPCAddress   string   `json:"grpc_address"`
		MetaEndpoints []string `json:"meta_endpoints"`
		Nodes         []Node   `json:"nodes"`
	}{gateway.HTTPAddress, gateway.GRPCAddress, c.layout.listMetaEndpoints(), c.listNodes()})
}
