package node

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// DetectMemory returns the smallest of the machine's memory, the cgroup's hard limit and the cgroup's memory.high.
func DetectMemory() (ByteSize, error) { return detectMemory(procfs.DefaultMountPoint) }

func detectMemory(procDirectory string) (ByteSize, error) {
	size, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("detect the machine's memory: %w; set --memory-limit", err)
	}
	if hardLimit, err := memlimit.FromCgroup(); err == nil {
		size = min(size, hardLimit)
	}
	return ByteSize(min(size, readMemoryHigh(procDirectory))), nil
}

// readMemoryHigh returns the lowest memory.high of the process's cgroup and its ancestors, or math.MaxUint64 if none is set.
// The kernel throttles a cgroup above that size, which systemd sets with MemoryHigh. memlimit reads only the hard limit.
func readMemoryHigh(procDirectory string) uint64 {
	limit := uint64(math.MaxUint64)
	for _, directory := range listCgroupDirectories(procDirectory) {
		// A cgroup without a limit has no such file, or the value "max".
		content, _ := os.ReadFile(filepath.Join(directory, "memory.high"))
		if size, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
			limit = min(limit, size)
		}
	}
	return limit
}

// listCgroupDirectories returns the mounted directories of the process's version 2 cgroup and its ancestors.
// It returns none on a system without such a cgroup.
func listCgroupDirectories(procDirectory string) (directories []string) {
	filesystem, err := procfs.NewFS(procDirectory)
	if err != nil {
		return nil
	}
	process, err := filesystem.Self()
	if err != nil {
		return nil
	}
	cgroups, _ := process.Cgroups()
	mounts, _ := process.MountInfo()
	index := slices.IndexFunc(cgroups, func(cgroup procfs.Cgroup) bool { return cgroup.HierarchyID == 0 })
	if index < 0 {
		return nil
	}
	for _, mount := range mounts {
		// A container can mount a subtree of the hierarchy, whose path is Root.
		path, err := filepath.Rel(mount.Root, cgroups[index].Path)
		if mount.FSType != "cgroup2" || err != nil || !filepath.IsLocal(path) {
			continue
		}
		for ; path != "."; path = filepath.Dir(path) {
			directories = append(directories, filepath.Join(mount.MountPoint, path))
		}
		directories = append(directories, mount.MountPoint)
	}
	return directories
}
