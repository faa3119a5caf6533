// Package panics keeps the panic of one read from ending its node. A read changes no stored state, and its caller would repeat it
// on the next node, so one bad request could otherwise end them all. Writes and background work are not contained.
//
// Code that a read runs must release its locks and references in deferred calls. It may start other goroutines only if it passes
// their panics to the goroutine of the call, as parallel.Workers does, or contains them with a Recorder.
package panics

import (
	"fmt"
	"runtime/debug"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Code is the gRPC code of an Error between nodes. It is not codes.Internal, which gRPC itself reports for broken streams,
// and after which a gateway tries another replica.
const Code = codes.DataLoss

// Error is a recovered panic. It can be the value of a further panic, and then keeps the stack of the first.
type Error struct {
	Value any
	Stack []byte
}

// Error includes the stack, which the runtime's report of a further panic would lack.
func (e *Error) Error() string { return fmt.Sprintf("%v\n%s", e.Value, e.Stack) }

// Catch calls work, and returns the panic that has ended it, or nil.
func Catch(work func()) (caught *Error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case *Error:
			caught = recovered
		default:
			caught = &Error{recovered, debug.Stack()}
		}
	}()
	work()
	return nil
}

func newCallError(nodeName string) error {
	return status.Errorf(Code, "the read has met a bug in node %s, whose log has the details; repeating it will probably fail again", nodeName)
}
