package server

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/timers"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/server/timerservice"
)

func (s *Server) addTimerProcedures(procedures map[string]activity.Procedure) {
	procedures[timers.FireProcedure] = func(a *activity.Activity, recordName []byte) ([]byte, error) {
		return timers.FireTimer(activity.Builtin{Activity: a}, s.GetTopology(), recordName)
	}
	procedures[timers.ClusterTimeProcedure] = func(a *activity.Activity, _ []byte) ([]byte, error) {
		interval, err := a.StartTimeReading().WaitForInterval()
		return interval.EncodeResult(), err
	}
	procedures[timers.CommitDeadlineProcedure] = func(a *activity.Activity, deadline []byte) ([]byte, error) {
		r := wire.Reader{Data: deadline}
		return nil, a.SetCommitDeadline(r.GetInt())
	}
}

func (s *Server) startTimerService() {
	s.timerService = timerservice.New(timerservice.Config{
		Dispatcher: dispatch.Local[engine.Ticket]{Submitter: s}, Logger: s.logger,
		TakeBounds:       func() map[ident.GroupID]protocol.DueTime { return s.getEngine().TakeTimerBounds() },
		GetQueueingDelay: func() time.Duration { return s.getEngine().GetStatus().QueueingDelay },
	})
	s.startTask(s.timerService.Run)
}
