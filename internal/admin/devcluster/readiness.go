package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

const (
	slowStartDelay   = 15 * time.Second
	pollInterval     = 20 * time.Millisecond
	bootstrapTimeout = 5 * time.Minute
	probeTimeout     = 5 * time.Second
)

// completeStart waits for the nodes that startAllNodes started and then writes cluster.json.
func (c *Cluster) completeStart(ctx context.Context) error {
	var names []string
	for _, node := range c.Nodes() {
		names = append(names, node.Name)
	}
	defer time.AfterFunc(slowStartDelay, func() {
		c.config.Logger.Warn("the nodes are still starting", "log_directory", c.config.getPath(logDirectoryName))
	}).Stop()
	err := c.runUntilExit(ctx, names, func(ctx context.Context) error {
		if err := c.bootstrapOnce(ctx); err != nil {
			return err
		}
		return c.waitUntilServing(ctx, names)
	})
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := findExitedNode(c.listNodes()); err != nil {
		return err
	}
	c.ready = true
	return c.writeClusterFile()
}

func (c *Cluster) getMetaConfig() metastore.Config {
	return metastore.Config{Endpoints: c.GetMetaEndpoints(), DialOptions: c.security.GetDialOptions(), Logger: slog.New(slog.DiscardHandler)}
}

// bootstrapOnce never runs again for a directory: if all its meta nodes lose their data, a new cluster
// must not appear under the other nodes.
func (c *Cluster) bootstrapOnce(ctx context.Context) error {
	if c.layout.Bootstrapped {
		return nil
	}
	// The nodes' executable bootstraps, because a new cluster gets the feature version of the build that does.
	arguments := append([]string{"bootstrap", "--meta-endpoints", strings.Join(c.GetMetaEndpoints(), ","), "--timeout", bootstrapTimeout.String()},
		security.Config{Directory: c.config.Security.Directory}.FormatFlags()...)
	command := exec.CommandContext(ctx, c.config.Binary, arguments...)
	// As for a node, the terminal's SIGINT must reach only the supervisor.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("bootstrap: %w; output: %q", cmp.Or(ctx.Err(), err), bytes.TrimSpace(output))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.layout.Bootstrapped = true
	return c.writeLayout()
}

// waitUntilServing waits until the named nodes, except drained ones, are ready and also registered, so that
// the first collection is placed on all of them. In the directory of an older build it also waits for the new feature version.
func (c *Cluster) waitUntilServing(ctx context.Context, names []string) error {
	store, err := metastore.Open(ctx, c.getMetaConfig())
	if err != nil {
		return err
	}
	defer store.Close()
	catalog, err := store.OpenCatalog(ctx)
	if err != nil {
		return err
	}
	state, err := catalog.WaitUntil(ctx, func(state *metastore.CatalogState) bool {
		isUpgradeDue := state.FeatureVersion < feature.Latest && len(state.ListNodesBelowFeatureVersion(feature.Latest)) == 0
		return !isUpgradeDue && !slices.ContainsFunc(names, func(name string) bool { return !state.LiveNodes[name] && !state.Draining[name] })
	})
	if err != nil {
		return fmt.Errorf("wait for all nodes to register: %w", err)
	}
	return c.pollReadiness(ctx, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return state.Draining[name] }))
}

// WaitUntilReady waits until each named node passes /readyz or reports a lost quorum or a failed load. It fails if one of them is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	return c.runUntilExit(ctx, names, func(ctx context.Context) error { return c.pollReadiness(ctx, names) })
}

// runUntilExit cancels task if one of the named nodes exits, and then returns that as the error.
func (c *Cluster) runUntilExit(ctx context.Context, names []string, task func(context.Context) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	tasks.Go(func() error {
		defer close(finished)
		return task(ctx)
	})
	tasks.Go(func() (err error) {
		for err == nil {
			select {
			case <-finished:
				return nil
			case <-time.After(pollInterval):
			}
			err = findExitedNode(slices.DeleteFunc(c.Nodes(), func(node Node) bool { return !slices.Contains(names, node.Name) }))
		}
		return err
	})
	return tasks.Wait()
}

func (c *Cluster) pollReadiness(ctx context.Context, names []string) error {
	for _, name := range names {
		node, err := c.GetNode(name)
		if err != nil {
			return err
		}
		if err := wait.PollUntil(ctx, pollInterval, func() bool { return c.isReady(ctx, node.AdminAddress) }); err != nil {
			return fmt.Errorf("node %s is not ready: %w; %s ends with:\n%s", name, err, node.LogFile, readLogTail(node.LogFile))
		}
	}
	return nil
}

func findExitedNode(nodes []Node) error {
	for _, node := range nodes {
		if !node.Running {
			return fmt.Errorf("node %s exited; %s ends with:\n%s", node.Name, node.LogFile, readLogTail(node.LogFile))
		}
	}
	return nil
}

func (c *Cluster) isReady(ctx context.Context, adminAddress string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+adminAddress+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := c.security.NewAdminClient().Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	// A cluster that has lost a quorum or an object must start, so that it can be recovered.
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode == http.StatusOK || bytes.HasPrefix(body, []byte(node.NoQuorumMessage)) || bytes.HasPrefix(body, []byte(node.LoadFailedMessage))
}
