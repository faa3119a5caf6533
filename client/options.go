package client

import "slices"

// WriteOption changes one write call.
type WriteOption interface{ applyToWrite(*writeOptions) }

// ReadOption changes one read call.
type ReadOption interface{ applyToRead(*readOptions) }

// CallOption changes a read or a write.
type CallOption interface {
	WriteOption
	ReadOption
}

type writeOptions struct {
	retriesDisabled bool
	requestID       string
	expectedID      string
	observeFailure  func(*Error)
	condition       string
	mustExist       bool
	versions        []uint64
	isDelete        bool
	// maySkipRows is set for a write whose result has SkippedKeys.
	maySkipRows bool
	// requiresFence makes the write fail unless every log group has fenced the abandoned writes.
	requiresFence bool
}

func applyWriteOptions(optionList []WriteOption) (options writeOptions) {
	for _, option := range optionList {
		option.applyToWrite(&options)
	}
	return options
}

func (o *writeOptions) reportFailure(failure *Error) {
	if o.observeFailure != nil {
		o.observeFailure(failure)
	}
}

type readOptions struct {
	retriesDisabled bool
	sessionDisabled bool
	positions       []string
	consistency     string
	expectedID      string
}

type writeOptionFunc func(*writeOptions)

func (f writeOptionFunc) applyToWrite(options *writeOptions) { f(options) }

type readOptionFunc func(*readOptions)

func (f readOptionFunc) applyToRead(options *readOptions) { f(options) }

type withoutRetries struct{}

func (withoutRetries) applyToWrite(options *writeOptions) { options.retriesDisabled = true }
func (withoutRetries) applyToRead(options *readOptions)   { options.retriesDisabled = true }

// WithoutRetries makes one attempt and returns its error, even if that is retryable.
func WithoutRetries() CallOption { return withoutRetries{} }

// WithRequestID deduplicates the write by requestID instead of by the Client's own sequence numbers,
// so that a later call, from any process, can safely resend the same rows or the same filter for 5 minutes.
func WithRequestID(requestID string) WriteOption {
	return writeOptionFunc(func(options *writeOptions) { options.requestID = requestID })
}

type expectedID string

func (id expectedID) applyToWrite(options *writeOptions) { options.expectedID = string(id) }
func (id expectedID) applyToRead(options *readOptions)   { options.expectedID = string(id) }

// WithExpectedID makes the call fail with ErrNotFound unless the collection has collectionID. A single call never
// writes to two collections; this option extends that to several calls, such as the resends of a request ID.
// Through an alias it selects that target, also after a switch.
func WithExpectedID(collectionID string) CallOption { return expectedID(collectionID) }

// WithCondition makes an Insert, Update or Delete skip each stored row for which the CEL expression is not true. It
// reads the stored row's attributes and key and, except in a Delete, the written attributes as new.
func WithCondition(expression string) WriteOption {
	return writeOptionFunc(func(options *writeOptions) {
		options.condition, options.maySkipRows = expression, options.maySkipRows || expression != ""
	})
}

// WithMustExist makes an Insert skip the rows whose key is absent.
func WithMustExist() WriteOption {
	return writeOptionFunc(func(options *writeOptions) { options.mustExist, options.maySkipRows = true, true })
}

// WithVersions gives a Delete one version for each key; see Row.Version. The version is stored even if the key is absent.
func WithVersions(versions ...uint64) WriteOption {
	return writeOptionFunc(func(options *writeOptions) { options.versions, options.maySkipRows = versions, true })
}

// WithFailureObserver calls observe with the error of each failed attempt, including those that a
// retry hides. observe must not change or keep the error.
func WithFailureObserver(observe func(*Error)) WriteOption {
	return writeOptionFunc(func(options *writeOptions) { options.observeFailure = observe })
}

// WithPositions makes the read include the writes of the given position tokens, such as another process's.
// It ignores an empty one, such as the Position of a write that failed entirely.
func WithPositions(positions ...string) ReadOption {
	return readOptionFunc(func(options *readOptions) {
		options.positions = slices.DeleteFunc(append(options.positions, positions...), func(position string) bool { return position == "" })
	})
}

// WithoutSessionPositions omits the positions of the Client's earlier calls. The read does not wait
// for them, and may miss writes acknowledged in the last second.
func WithoutSessionPositions() ReadOption {
	return readOptionFunc(func(options *readOptions) { options.sessionDisabled = true })
}

// WithStrongConsistency makes the read include every write acknowledged to any client before the call.
func WithStrongConsistency() ReadOption {
	return readOptionFunc(func(options *readOptions) { options.consistency = "strong" })
}
