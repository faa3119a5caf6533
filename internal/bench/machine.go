package bench

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// diskSectorSize is the unit of /proc/diskstats, for every device.
const diskSectorSize = 512

// MachineUsage holds counters of the machine that runs a temporary cluster, and of the block device under its
// directory. They include other processes. A counter that the system does not publish is zero.
type MachineUsage struct {
	BusyCPUSeconds   float64 `json:"busy_cpu_seconds"`
	KernelCPUSeconds float64 `json:"kernel_cpu_seconds"`
	// IOWaitCPUSeconds is the time for which CPUs were idle while one of their threads waited for a disk.
	IOWaitCPUSeconds float64 `json:"io_wait_cpu_seconds"`
	// StolenCPUSeconds is the time for which a virtual machine's CPUs waited for the host.
	StolenCPUSeconds   float64 `json:"stolen_cpu_seconds"`
	DiskWrittenBytes   uint64  `json:"disk_written_bytes"`
	DiskReadBytes      uint64  `json:"disk_read_bytes"`
	DiskDiscardedBytes uint64  `json:"disk_discarded_bytes"`
	// DiskWriteSeconds sums the latencies of DiskWriteCount requests, including their time in the queue.
	DiskWriteCount   uint64  `json:"disk_write_count"`
	DiskWriteSeconds float64 `json:"disk_write_seconds"`
}

// readMachineUsage returns the counters since boot, or nil if the cluster is not on this machine or /proc is missing.
func (c *cluster) readMachineUsage() *MachineUsage {
	if c.local == nil {
		return nil
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	statistics, err := proc.Stat()
	if err != nil {
		return nil
	}
	cpu, device := statistics.CPUTotal, readDeviceStatistics(c.directory)
	kernelSeconds := cpu.System + cpu.IRQ + cpu.SoftIRQ
	return &MachineUsage{
		BusyCPUSeconds: cpu.User + cpu.Nice + kernelSeconds, KernelCPUSeconds: kernelSeconds, IOWaitCPUSeconds: cpu.Iowait, StolenCPUSeconds: cpu.Steal,
		DiskWrittenBytes: device.WriteSectors * diskSectorSize, DiskReadBytes: device.ReadSectors * diskSectorSize,
		DiskDiscardedBytes: device.DiscardSectors * diskSectorSize,
		DiskWriteCount:     device.WriteIOs, DiskWriteSeconds: (time.Duration(device.WriteTicks) * time.Millisecond).Seconds(),
	}
}

// readDeviceStatistics returns the zero value unless one block device holds the file system of directory.
func readDeviceStatistics(directory string) blockdevice.IOStats {
	var status unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(directory, &status) != nil {
		return blockdevice.IOStats{}
	}
	number := uint64(status.Dev) //nolint:unconvert // The field's type depends on the system.
	allStatistics, _ := devices.ProcDiskstats()
	for _, device := range allStatistics {
		if device.MajorNumber == unix.Major(number) && device.MinorNumber == unix.Minor(number) {
			return device.IOStats
		}
	}
	return blockdevice.IOStats{}
}

// subtract returns the use since earlier, or nil if either sample is nil.
func (u *MachineUsage) subtract(earlier *MachineUsage) *MachineUsage {
	if u == nil || earlier == nil {
		return nil
	}
	return &MachineUsage{
		BusyCPUSeconds: u.BusyCPUSeconds - earlier.BusyCPUSeconds, KernelCPUSeconds: u.KernelCPUSeconds - earlier.KernelCPUSeconds,
		IOWaitCPUSeconds: u.IOWaitCPUSeconds - earlier.IOWaitCPUSeconds, StolenCPUSeconds: u.StolenCPUSeconds - earlier.StolenCPUSeconds,
		DiskWrittenBytes: u.DiskWrittenBytes - earlier.DiskWrittenBytes, DiskReadBytes: u.DiskReadBytes - earlier.DiskReadBytes,
		DiskDiscardedBytes: u.DiskDiscardedBytes - earlier.DiskDiscardedBytes,
		DiskWriteCount:     u.DiskWriteCount - earlier.DiskWriteCount, DiskWriteSeconds: u.DiskWriteSeconds - earlier.DiskWriteSeconds,
	}
}

func (u *MachineUsage) getMeanWriteLatencyMs() float64 {
	return 1000 * u.DiskWriteSeconds / float64(max(1, u.DiskWriteCount))
}

func formatByteRate(size uint64, seconds float64) string {
	return fmt.Sprintf("%.0f MB/s", float64(size)/1e6/seconds)
}

// readProcessIO returns the bytes that a process has caused to be written to and read from block devices. Dirty pages
// that it deleted before their writeback do not count.
func readProcessIO(pid int) (writtenBytes int64, readBytes uint64) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0
	}
	counters, _ := process.IO()
	return int64(counters.WriteBytes) - counters.CancelledWriteBytes, counters.ReadBytes
}
