package lognode

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/delivery"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

var recordsField = codec.FindFieldNumber(&logpb.SubscribeResponse{}, "records")

// logServer serves gateways, query nodes and flush nodes.
type logServer struct {
	logpb.UnimplementedLogServer
	node *logNode
}

// Append implements logpb.LogServer.
func (s *logServer) Append(call logpb.Log_AppendServer) error {
	wakeup := wait.NewSignal()
	stream, tasks := group.NewAppendStream(s.node.host, wakeup), newDispatcher(s.node.scheduler, (*group.AppendTask).Run)
	addTask := func(task group.AppendTask) { tasks.add(task.GetWorker(), task, task.GetSize()) }
	var sender gatewayProcess
	handle := func(request *logpb.AppendRequest) error {
		if err := sender.admitRequest(s.node.runtime.Catalog.GetState(), request); err != nil {
			return err
		}
		if err := stream.RouteRequest(request, addTask); err != nil {
			return err
		}
		// This follows RouteRequest, so the tasks' deadlines cover any pause after the check.
		if err := checkTransitTime(request.SendTime); err != nil {
			return err
		}
		return tasks.flush(call.Context())
	}
	return serveStream(s.node, call.Recv, handle, wakeup, func() error {
		response := stream.TakeResponse()
		if response == nil {
			return nil
		}
		// This follows TakeResponse, so every acknowledged write was committed before this node confirmed a retirement.
		if err := sender.checkAdmitted(s.node.runtime.Catalog.GetState()); err != nil {
			return err
		}
		return call.Send(response)
	})
}

// checkTransitTime returns an error if the retry ages of a request are outdated. The gateway then opens a new stream, and
// sends the writes that it still awaits with their current ages.
func checkTransitTime(sendTime *logpb.ClockReading) error {
	now := clock.ReadProcessClock()
	if sendTime == nil || sendTime.ClockId == now.ClockID && now.Time-time.Duration(sendTime.TimeNs) <= limits.MaxAppendTransitTime {
		return nil
	}
	return status.Errorf(codes.DeadlineExceeded, "request was sent at %s of clock %x and received at %s of clock %x, expected a delay of at most %s",
		time.Duration(sendTime.TimeNs), sendTime.ClockId, now.Time, now.ClockID, limits.MaxAppendTransitTime)
}

// ReadClock implements logpb.LogServer.
func (s *logServer) ReadClock(context.Context, *logpb.ReadClockRequest) (*logpb.ClockReading, error) {
	now := clock.ReadProcessClock()
	return &logpb.ClockReading{ClockId: now.ClockID, TimeNs: int64(now.Time)}, nil
}

// Subscribe implements logpb.LogServer.
func (s *logServer) Subscribe(call logpb.Log_SubscribeServer) error {
	wakeup := wait.NewSignal()
	timer := time.AfterFunc(0, wakeup.Notify)
	stream := delivery.NewStream(s.node.host, wakeup, func(delay time.Duration) { timer.Reset(delay) })
	defer stream.Close()
	starts := newDispatcher(s.node.scheduler, func(sub **group.Subscription) { (*sub).Attach() })
	addStart := func(sub *group.Subscription) { starts.add(sub.GetGroup().GetWorker(), sub, 0) }
	handle := func(request *logpb.SubscribeRequest) error {
		if err := stream.HandleRequest(request, addStart); err != nil {
			return err
		}
		return starts.flush(call.Context())
	}
	return serveStream(s.node, call.Recv, handle, wakeup, func() error {
		if err := stream.AdvanceLagging(); err != nil {
			return status.Errorf(codes.Internal, "read log: %v", err)
		}
		response := stream.TakeResponse()
		if response == nil {
			return nil
		}
		records := response.Records
		response.Records = nil
		err := call.SendMsg(&codec.PayloadMessage{Header: response, Field: recordsField, Payloads: records})
		time.Sleep(stream.GetDeliveryDelay())
		return err
	})
}

// ReadHeads implements logpb.LogServer.
func (s *logServer) ReadHeads(request *logpb.ReadHeadsRequest, call logpb.Log_ReadHeadsServer) error {
	for heads := s.node.host.StartHeadsCall(request); ; {
		response, isComplete := heads.TakeResponse()
		if response != nil {
			if err := call.Send(response); err != nil {
				return err
			}
		}
		if isComplete {
			return nil
		}
		if err := s.receiveTerms(call.Context(), heads.Completed(), heads.AddAnswer); err != nil {
			return err
		}
	}
}

// ConfirmHeads implements logpb.LogServer.
func (s *logServer) ConfirmHeads(ctx context.Context, request *logpb.ConfirmHeadsRequest) (*logpb.ConfirmHeadsResponse, error) {
	for confirmation := s.node.host.StartConfirmationCall(request); ; {
		if response := confirmation.GetResponse(); response != nil {
			return response, nil
		}
		if err := s.receiveTerms(ctx, confirmation.Completed(), confirmation.AddAnswer); err != nil {
			return nil, err
		}
	}
}

// receiveTerms waits for the next complete query and passes it to addAnswer.
func (s *logServer) receiveTerms(ctx context.Context, completed <-chan *group.TermQuery, addAnswer func(*group.TermQuery)) error {
	select {
	case query := <-completed:
		addAnswer(query)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.node.ctx.Done():
		return errStopped
	}
}

// WatchLeaders implements logpb.LogServer.
func (s *logServer) WatchLeaders(_ *logpb.WatchLeadersRequest, call logpb.Log_WatchLeadersServer) error {
	watchers := &s.node.host.LeaderWatchers
	wakeup := watchers.Register()
	defer watchers.Unregister(wakeup)
	announcements := group.ListLeaderships(&s.node.host.Catalog)
	for {
		if len(announcements) > 0 {
			if err := call.Send(&logpb.WatchLeadersResponse{Leaderships: announcements}); err != nil {
				return err
			}
		}
		select {
		case <-wakeup:
			announcements = watchers.TakeAnnouncements(wakeup)
		case <-call.Context().Done():
			return call.Context().Err()
		case <-s.node.ctx.Done():
			return errStopped
		}
	}
}
