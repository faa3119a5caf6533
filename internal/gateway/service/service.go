// Package service implements the public API, independently of the transport. A request is a generated message, used as a
// plain struct. Rows are converted once, to and from the form that the log and the query nodes use.
package service

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/conditional"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/gateway/identity"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
	"github.com/gunnarsen-visual/veclog/internal/gateway/status"
)

// Service is the public API of one gateway.
type Service struct {
	// Methods is keyed by the names in veclog.proto.
	Methods         map[string]*Method
	Writer          *Writer
	SnapshotService *SnapshotService
	RecallSearcher  recallmeter.Searcher
	InsertWaiter    admission.InsertWaiter
	// EndLongPolls keeps waits for changes from delaying a shutdown. It may be called once.
	EndLongPolls func()
	// MonitorWriteStates runs a writeStateMonitor until its context ends.
	MonitorWriteStates func(context.Context)
}

// New returns a service. Its table is all that the gRPC and HTTP adapters know of a unary call, besides http.yaml.
func New(cluster *backend.Cluster, fanOut *fanout.Reader, factory promauto.Factory, maxInFlightBytes int64) *Service {
	writer, reader := &Writer{Cluster: cluster, identities: identity.NewTracker(cluster), reader: fanOut, executor: conditional.NewExecutor(fanOut)}, &reader{fanOut, newWordStatisticsCache()}
	admin, flusher, inspector := &administrator{Cluster: cluster, reader: reader, createPermit: semaphore.NewWeighted(1)}, &flusher{cluster}, &status.Inspector{Cluster: cluster}
	newClass := func(name string, maxTimeout time.Duration) requestClass {
		return requestClass{admission.NewPool(factory, name, maxInFlightBytes), DefaultTimeout, maxTimeout}
	}
	inserts, deletes, frames := newClass("insert", maxWriteTimeout), newClass("delete", maxWriteTimeout), newClass("stream", maxWriteTimeout)
	imports := newImportService(cluster)
	searches, gets, exports, control := newClass("search", maxTimeout), newClass("get", maxTimeout), newClass("export", maxTimeout), newClass("control", maxTimeout)
	conditionalWrites := newClass("conditional", maxWriteTimeout)
	writer.conditionalPool = conditionalWrites.Pool
	// These calls wait for object storage, so in a stall they would fill any class that they shared.
	flushes, longControl := newClass("flush", maxTimeout), newClass("long_control", maxTimeout)
	flushes.defaultTimeout, longControl.defaultTimeout = longTimeout, longTimeout
	// Long polls would fill a shared class too.
	changes := newClass("changes", maxTimeout)
	snapshotService, objects := &SnapshotService{Cluster: cluster, reader: reader}, newClass("object", maxTimeout)

	methods := map[string]*Method{
		"Insert":         newMethod(security.Write, inserts, writer.insertRows),
		"Update":         newMethod(security.Write, conditionalWrites, writer.updateRows),
		"Delete":         newMethod(security.Write, deletes, writer.deleteRows),
		"WriteStream":    {Permission: security.Write, requestClass: frames},
		"CloseProducer":  newMethod(security.Write, deletes, writer.closeProducer),
		"GetWriteTicket": newMethod(security.Write, deletes, writer.getWriteTicket),
		"RecordImport":   newMethod(security.Write, control, imports.recordImport),
		"Flush":          newMethod(security.Write, flushes, flusher.flushCollection),

		"GetImportHistory":    newMethod(security.Read, control, imports.getImportHistory),
		"UpdateImportHistory": newMethod(security.Write, control, imports.updateImportHistory),

		"Search":      newMethod(security.Read, searches, reader.searchRows),
		"BatchSearch": newMethod(security.Read, searches, reader.searchBatch),
		"Count":       newMethod(security.Read, searches, reader.countRows),
		"Get":         newMethod(security.Read, gets, reader.getRows),
		"Scan":        newMethod(security.Read, exports, reader.scanRows),
		"Changes":     newMethod(security.Read, changes, reader.readChanges),
		"ExportShard": newMethod(security.Read, exports, reader.findExportSource),

		"ListCollections":    newMethod(security.Read, control, admin.listCollections),
		"ListAliases":        newMethod(security.Read, control, admin.listAliases),
		"DescribeCollection": newMethod(security.Read, control, admin.describeCollection),
		"DescribeIndex":      newMethod(security.Read, control, admin.describeIndex),
		"DescribeTextIndex":  newMethod(security.Read, control, admin.describeTextIndex),
		"ListShards":         newMethod(security.Read, control, admin.listShards),
		"Explain":            newMethod(security.Read, control, inspector.ExplainKey),
		"GetStatus":          skipConfirmation(newMethod(security.Read, control, inspector.GetStatus)),

		"BeginCall":        skipConfirmation(newMethod(security.Admin, control, admin.beginCall)),
		"CreateCollection": admin.acceptCallID(newMethod(security.Admin, longControl, admin.createCollection)),
		"DropCollection":   admin.acceptCallID(newMethod(security.Admin, control, admin.dropCollection)),
		"SetAlias":         admin.acceptCallID(newMethod(security.Admin, control, admin.setAlias)),
		"DeleteAlias":      admin.acceptCallID(newMethod(security.Admin, control, admin.deleteAlias)),
		"CreateIndex":      admin.acceptCallID(newMethod(security.Admin, control, admin.createIndex)),
		"DropIndex":        admin.acceptCallID(newMethod(security.Admin, control, admin.dropIndex)),
		"CreateTextIndex":  admin.acceptCallID(newMethod(security.Admin, control, admin.createTextIndex)),
		"DropTextIndex":    admin.acceptCallID(newMethod(security.Admin, control, admin.dropTextIndex)),
		"DrainNode":        skipConfirmation(admin.acceptCallID(newMethod(security.Admin, control, admin.drainNode))),

		"SetTombstoneRetention": admin.acceptCallID(newMethod(security.Admin, control, admin.setTombstoneRetention)),

		"SetWriteState":          admin.acceptCallID(newMethod(security.Admin, control, admin.setWriteState)),
		"CompleteSwitch":         admin.acceptCallID(newMethod(security.Admin, control, admin.completeSwitch)),
		"RecordMirrorCheckpoint": newMethod(security.Write, control, admin.recordMirrorCheckpoint),

		"ListSnapshots":       newMethod(security.Read, control, snapshotService.listSnapshots),
		"CreateSnapshot":      admin.acceptCallID(newMethod(security.Admin, longControl, snapshotService.createSnapshot)),
		"DeleteSnapshot":      admin.acceptCallID(newMethod(security.Admin, control, snapshotService.deleteSnapshot)),
		"SetSnapshotSchedule": admin.acceptCallID(newMethod(security.Admin, control, snapshotService.setSnapshotSchedule)),
		"RestoreSnapshot":     admin.acceptCallID(newMethod(security.Admin, longControl, snapshotService.restoreSnapshot)),
		"UndropCollection":    admin.acceptCallID(newMethod(security.Admin, longControl, snapshotService.undropCollection)),
		"ReadSnapshotObject":  newMethod(security.Admin, objects, snapshotService.readSnapshotObject),
		"RecordBackupTarget":  newMethod(security.Admin, control, snapshotService.recordBackupTarget),
		"GetRestoreState":     newMethod(security.Admin, control, snapshotService.getRestoreState),
		"BeginRestore":        admin.acceptCallID(newMethod(security.Admin, control, snapshotService.beginRestore)),
		"WriteRestoreObject":  {Permission: security.Admin, requestClass: objects},
		"CommitRestoreShard":  newMethod(security.Admin, longControl, snapshotService.commitRestoreShard),
		"CompleteRestore":     newMethod(security.Admin, longControl, snapshotService.completeRestore),
	}
	for name, method := range methods {
		method.name, method.logger, method.calls = name, cluster.Logger, cluster.Metrics.Calls.GetMethod(name)
		method.panics = cluster.Panics
		if method.Permission == security.Read {
			confirmSchemaErrors(cluster, method)
		}
	}
	writer.insertCalls, writer.updateCalls, writer.deleteCalls = methods["Insert"].calls, methods["Update"].calls, methods["Delete"].calls
	return &Service{
		Methods: methods, Writer: writer, SnapshotService: snapshotService, EndLongPolls: fanOut.EndLongPolls,
		MonitorWriteStates: admin.monitorWriteStates,
		RecallSearcher:     recallSearcher{reader, admission.NewPool(factory, "recall", maxInFlightBytes)},
		InsertWaiter:       admission.InsertWaiter{Pool: admission.NewPool(factory, "waiting_insert", waitingMemoryFactor*maxInFlightBytes)},
	}
}

// ReportOutcomes is a node.HealthReporter.
func (s *Service) ReportOutcomes(context.Context) *nodepb.NodeHealth {
	observed := &nodepb.NodeHealth{}
	for _, name := range health.ListMethods() {
		observed.Outcomes = append(observed.Outcomes, s.Methods[name].outcomes.GetOutcomes(time.Now(), name))
	}
	return observed
}
