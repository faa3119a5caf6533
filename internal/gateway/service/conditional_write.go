package service

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/conditional"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/identity"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

// dependsOnStoredRows reports whether request needs a read before its append.
func dependsOnStoredRows(request WriteRequest, target *backend.Collection) bool {
	return needsMoreThanVersions(request) || (target.HasVersions.Load() || hasVersions(request)) && !isMirrored(request)
}

// needsMoreThanVersions reports whether request needs more of the stored rows than their versions.
func needsMoreThanVersions(request WriteRequest) bool {
	switch typed := request.(type) {
	case *decode.Insert:
		return typed.Condition != "" || typed.MustExist
	case *veclogv1.DeleteRequest:
		return typed.Condition != "" || typed.Filter != ""
	default:
		return true
	}
}

func (w *Writer) updateRows(ctx context.Context, request *decode.Update) (*veclogv1.WriteResponse, error) {
	return w.WriteRows(ctx, request)
}

// writeConditionally serves a request that dependsOnStoredRows. It waits for query nodes and for other writes, so it
// moves to its own memory class, where those waits cannot cause a refusal of plain writes.
func (w *Writer) writeConditionally(ctx context.Context, target *backend.Collection, request WriteRequest, attempt *identity.Attempt) (*veclogv1.WriteResponse, error) {
	// The request can alias a body that is far larger than its decoded form, which has no nulls.
	heldBytes := max(admission.GetReservation(ctx).GetSize(), countHeldBytes(request, target))
	admission.GetReservation(ctx).Release()
	ctx, reservation := w.conditionalPool.AttachReservation(ctx)
	defer reservation.Release()
	err := cmp.Or(reservation.GrowTo(heldBytes), w.checkNotFenced(target, attempt.HasExpectedID))
	if err != nil {
		return nil, apierror.RefuseAllRows(err, countWrittenRows(request))
	}
	if isFilterDelete(request) {
		return w.deleteMatches(ctx, target, request.(*veclogv1.DeleteRequest), attempt)
	}
	parsed, err := parseConditionalWrite(ctx, request, target)
	if err == nil {
		err = w.admitConditionalWrite(ctx, target, request, parsed)
	}
	if err != nil {
		return nil, err
	}
	prepared, header := w.prepareConditionalWrite(target, request, attempt, parsed)
	var outcome conditional.Outcome
	if err = w.sendControlWrites(ctx, prepared); err == nil {
		outcome, err = w.executor.Run(ctx, target, parsed, header, attempt.ReceiptTime, heldBytes)
	}
	return w.finishConditionalWrite(prepared, outcome, err)
}

// startConditionalWrite is StartWrite for a request that dependsOnStoredRows. It starts a small insert or delete that needs
// only the versions of its keys. It leaves any other request, and every refusal, to WriteRows.
func (w *Writer) startConditionalWrite(target *backend.Collection, request WriteRequest, attempt *identity.Attempt,
	callReservation *admission.Reservation, onDone func(*veclogv1.WriteResponse, error),
) (abort func(cause error), _ error) {
	// Without a retention, checkRetention would wait for the meta nodes.
	if needsMoreThanVersions(request) || countWrittenRows(request) > conditional.MaxBatchedRowCount || w.Catalog.GetState().GetTombstoneRetention(target.Schema.Id) == 0 {
		return nil, ErrMustBlock
	}
	parsed, err := parseConditionalWrite(context.Background(), request, target)
	if err != nil || w.checkRowFormats(parsed.Rows) != nil || w.checkNotFenced(target, attempt.HasExpectedID) != nil || checkInsertGate(target, parsed) != nil {
		return nil, ErrMustBlock
	}
	reservation := w.conditionalPool.NewReservation()
	if reservation.GrowTo(max(callReservation.GetSize(), countHeldBytes(request, target))) != nil {
		return nil, ErrMustBlock
	}
	callReservation.Release()
	prepared, header := w.prepareConditionalWrite(target, request, attempt, parsed)
	return w.executor.Start(target, parsed, header, attempt.ReceiptTime, &reservation, func(outcome conditional.Outcome, err error) {
		response, err := w.finishConditionalWrite(prepared, outcome, err)
		reservation.Release()
		onDone(response, w.replaceExpiredTicket(target, &prepared.attempt, err))
	}), nil
}

func (w *Writer) admitConditionalWrite(ctx context.Context, target *backend.Collection, request WriteRequest, parsed *conditional.Request) error {
	if err := w.checkRowFormats(parsed.Rows); err != nil {
		return err
	}
	if err := cmp.Or(w.checkRetention(ctx, target, request), checkInsertGate(target, parsed)); err != nil {
		return apierror.RefuseAllRows(err, len(parsed.Rows))
	}
	return nil
}

func checkInsertGate(target *backend.Collection, parsed *conditional.Request) error {
	if parsed.Operation == conditional.Delete {
		return nil
	}
	return target.InsertGate.CheckOpen(time.Now())
}

// prepareConditionalWrite must be followed by finishConditionalWrite.
func (w *Writer) prepareConditionalWrite(target *backend.Collection, request WriteRequest, attempt *identity.Attempt, parsed *conditional.Request) (*preparedWrite, record.WriteHeader) {
	if !target.HasVersions.Load() && hasVersions(request) {
		target.HasVersions.Store(true)
	}
	prepared := &preparedWrite{target: target, calls: w.getCalls(request), attempt: *attempt, rows: parsed.Rows}
	header := w.identities.BeginWrite(target, &prepared.attempt, parsed.ExtendHash(hashRows(parsed.Rows)))
	prepared.setWrites(header, attempt.ReceiptTime)
	parsed.Parent = attempt.GetParent()
	return prepared, header
}

// finishConditionalWrite takes the results of the executor, and does not block.
func (w *Writer) finishConditionalWrite(prepared *preparedWrite, outcome conditional.Outcome, err error) (*veclogv1.WriteResponse, error) {
	if err != nil {
		w.releaseWrite(prepared, false)
		return nil, apierror.RefuseAllRows(err, len(prepared.rows))
	}
	response, err := w.finishWrite(prepared, outcome.Results)
	if err != nil {
		return nil, err
	}
	for _, rowIndex := range outcome.SkippedRows {
		response.SkippedKeys = append(response.SkippedKeys, string(prepared.rows[rowIndex].Key))
	}
	response.ShardPositions = slices.DeleteFunc(response.ShardPositions, func(entry *veclogv1.ShardPosition) bool {
		_, isUnwritten := slices.BinarySearch(outcome.UnwrittenShards, entry.Shard)
		return isUnwritten
	})
	return response, nil
}

func parseConditionalWrite(ctx context.Context, request WriteRequest, target *backend.Collection) (parsed *conditional.Request, err error) {
	parsed = &conditional.Request{}
	switch typed := request.(type) {
	case *decode.Insert:
		if typed.MustExist {
			parsed.Operation = conditional.InsertExisting
		}
		parsed.Rows, err = buildInsertRows(typed, target)
	case *decode.Update:
		parsed.Operation, parsed.CreatesObjects = conditional.Update, target.Attributes != nil
		parsed.Rows, parsed.RemovedNames, err = buildUpdateRows(typed, target.Attributes)
	case *veclogv1.DeleteRequest:
		parsed.Operation = conditional.Delete
		parsed.Rows, err = buildDeleteRows(typed)
	}
	if err != nil {
		return nil, err
	}
	if err := parsed.SetCondition(ctx, request.GetCondition(), filter.Options{Schema: target.Attributes, RefusesExcess: true}); err != nil {
		return nil, apierror.RefuseAllRows(convertCompilationError(ctx, "condition", err), len(parsed.Rows))
	}
	return parsed, nil
}

// buildUpdateRows validates every row of request, and returns the fields of a conditional.Request.
func buildUpdateRows(request *decode.Update, schema *attributeschema.Schema) (rows []record.Row, removedNames [][]string, err error) {
	if len(request.Rows) == 0 {
		return nil, nil, apierror.NewInvalid("rows: list is empty, expected 1 to %d rows", limits.MaxRowCount)
	}
	for index, row := range request.Rows {
		if err := shard.ValidateKey(row.Key); err != nil {
			return nil, nil, apierror.NewInvalid("rows[%d].key: %v", index, err)
		}
		if row.Version != nil && *row.Version == 0 {
			return nil, nil, newZeroVersionError("rows[%d].version", index, row.Key)
		}
		set := request.GetEncodedSet(index)
		slices.Sort(row.Remove)
		for _, name := range row.Remove {
			if !utf8.ValidString(name) {
				return nil, nil, apierror.NewInvalid("rows[%d].remove: name %.64q is not valid UTF-8", index, name)
			}
			if _, err := schema.GetType(name); err != nil {
				return nil, nil, apierror.NewInvalid("rows[%d].remove: %v (key %.64q)", index, err, row.Key)
			}
		}
		for name := range attributes.GetRoot(set).Fields() {
			if _, isRemoved := slices.BinarySearch(row.Remove, string(name)); isRemoved {
				return nil, nil, apierror.NewInvalid("rows[%d].remove: attribute %.64q is also in set (key %.64q)", index, name, row.Key)
			}
		}
		rows, removedNames = append(rows, record.Row{Key: aliasBytes(row.Key), Attributes: set, Version: row.GetVersion()}), append(removedNames, slices.Compact(row.Remove))
	}
	// The rows keep their dotted names, because a nested object in set would replace the stored one.
	return rows, removedNames, bindDeclaredRows(schema, slices.Clone(rows), "set")
}
