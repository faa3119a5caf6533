// Package pagefault recovers from the access to an unreadable page of a mapped file, which would end the process with SIGBUS.
package pagefault

import (
	"fmt"
	"os"
	"runtime/debug"
	"unsafe"
)

// Fault is an access to an invalid address other than nil. A caller that does not expect the address must panic with the Fault.
type Fault struct {
	address uintptr
	stack   []byte
}

// String includes the stack of the access, which the report of a later panic would lack.
func (f *Fault) String() string { return fmt.Sprintf("fault at address %#x in %s", f.address, f.stack) }

// IsIn reports whether the address is in one of the pages of data.
func (f *Fault) IsIn(data []byte) bool {
	start, pageSize := uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(os.Getpagesize())
	page := f.address / pageSize
	return len(data) > 0 && start/pageSize <= page && page <= (start+uintptr(len(data))-1)/pageSize
}

// Raise ends the enclosing Catch as an unreadable first page of data would. It is for a reader that has found corrupt bytes in data.
func Raise(data []byte) {
	panic(&Fault{address: uintptr(unsafe.Pointer(unsafe.SliceData(data)))})
}

// Catch calls access, and returns the fault that has ended it, or nil. access must release its resources in deferred
// calls, and leave no shared state incomplete at a read of a mapping. It may use parallel.Workers, but no other goroutine.
func Catch(access func()) (fault *Fault) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case *Fault:
			fault = recovered
		case interface{ Addr() uintptr }:
			fault = &Fault{recovered.Addr(), debug.Stack()}
		default:
			panic(recovered)
		}
	}()
	access()
	return nil
}

// IsCatching reports whether the goroutine is inside Catch.
func IsCatching() bool {
	isCatching := debug.SetPanicOnFault(false)
	debug.SetPanicOnFault(isCatching)
	return isCatching
}
