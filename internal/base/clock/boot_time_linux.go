package clock

import (
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// readBootID includes the offsets of the process's time namespace, which shift its readings.
var readBootID = sync.OnceValue(func() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without time namespaces lacks the file.
	return strings.Join(strings.Fields(string(id)+string(offsets)), " ")
})

// ReadBootTime returns the zero value if the clock is unavailable.
func ReadBootTime() BootTime {
	var elapsed unix.Timespec
	if readBootID() == "" || unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) != nil {
		return BootTime{}
	}
	return BootTime{BootID: readBootID(), Elapsed: time.Duration(elapsed.Nano())}
}
