package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"
)

// saveProfiles writes CPU profiles, and allocation profiles of the nodes, of the second half of a load that starts now.
func (c *cluster) saveProfiles(ctx context.Context, outputDirectory string, loadDuration time.Duration) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	duration := max(time.Second, (loadDuration / 2).Truncate(time.Second))
	if err := sleepUntil(ctx, time.Now().Add(loadDuration-duration)); err != nil {
		return err
	}
	var group errgroup.Group
	for _, node := range c.listNodes() {
		for kind, extension := range map[string]string{"profile": ".pprof", "allocs": ".allocs"} {
			group.Go(func() error {
				profile, err := c.fetchPath(ctx, node.AdminAddress, fmt.Sprintf("/debug/pprof/%s?seconds=%.0f", kind, duration.Seconds()))
				if err != nil {
					return fmt.Errorf("profile node %s: %w", node.Name, err)
				}
				return os.WriteFile(filepath.Join(outputDirectory, node.Name+extension), profile, 0o644)
			})
		}
	}
	group.Go(func() error { return saveOwnProfile(ctx, filepath.Join(outputDirectory, "generator.pprof"), duration) })
	return group.Wait()
}

func saveOwnProfile(ctx context.Context, path string, duration time.Duration) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = sleepUntil(ctx, time.Now().Add(duration))
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
