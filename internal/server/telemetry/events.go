package telemetry

import (
	"log/slog"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
)

const (
	// eventInterval separates the comparisons of a node's status with its previous one.
	eventInterval = time.Second
	// summaryInterval is the shortest interval between two summaries of one kind of frequent event.
	summaryInterval = 10 * time.Second
)

// LogEvents logs the changes of a node's status that an operator needs to know, until stop is closed.
func LogEvents(logger *slog.Logger, getStatus func() engine.Status, stop <-chan struct{}) {
	ticker, events := time.NewTicker(eventInterval), eventLog{logger: logger}
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			events.logChanges(getStatus(), now)
		case <-stop:
			return
		}
	}
}

// summary turns a counter into at most one event in each summaryInterval.
type summary struct {
	loggedTotal uint64
	nextTime    time.Time
}

// takeIncrease returns the increase of total that is due to be logged, or 0.
func (s *summary) takeIncrease(total uint64, now time.Time) (increase uint64) {
	if total > s.loggedTotal && !now.Before(s.nextTime) {
		increase, *s = total-s.loggedTotal, summary{loggedTotal: total, nextTime: now.Add(summaryInterval)}
	}
	return increase
}

type eventLog struct {
	logger                                     *slog.Logger
	isReady, isClockDoubt, hasInDoubt          bool
	expirations, revocations, fences, refusals summary
}

func (l *eventLog) logChanges(status engine.Status, now time.Time) {
	l.logReadiness(&status)
	l.logInDoubt(&status)
	if status.IsClockDoubt && !l.isClockDoubt {
		l.logger.Warn("clock doubt began", "skew", status.ClockSkew, "rate", status.ClockRate)
	} else if !status.IsClockDoubt && l.isClockDoubt {
		l.logger.Info("clock doubt ended", "skew", status.ClockSkew, "rate", status.ClockRate)
	}
	l.isClockDoubt = status.IsClockDoubt
	counters := &status.Counters
	if count := l.expirations.takeIncrease(counters.ExpiredLockHolders, now); count > 0 {
		l.logger.Warn("orphans' locks were released", "cause", "expired", "lock_holder_count", count)
	}
	if count := l.revocations.takeIncrease(counters.RevokedLockHolders, now); count > 0 {
		l.logger.Warn("orphans' locks were released", "cause", "revoked", "lock_holder_count", count)
	}
	if count := l.fences.takeIncrease(counters.ExpiredActivities, now); count > 0 {
		l.logger.Info("activities reached their deadline", "activity_count", count)
	}
	if count := l.refusals.takeIncrease(counters.RefusedRequests, now); count > 0 {
		l.logger.Warn("requests were refused as overload", "request_count", count, "admission_limit", status.AdmissionLimit, "queueing_delay", status.QueueingDelay)
	}
}

func (l *eventLog) logReadiness(status *engine.Status) {
	if status.IsReady == l.isReady {
		return
	}
	if l.isReady = status.IsReady; l.isReady {
		l.logger.Info("node is ready")
		return
	}
	var groups []string
	for _, group := range status.Groups {
		if group.Role.IsVoter() && (!group.IsRecovered || group.Leader == 0) {
			groups = append(groups, status.Topology.GetGroup(group.Group).Name)
		}
	}
	l.logger.Warn("node is not ready", "groups", groups)
}

func (l *eventLog) logInDoubt(status *engine.Status) {
	count := sumUsage(status).InDoubt
	if (count > 0) == l.hasInDoubt {
		return
	}
	if l.hasInDoubt = count > 0; !l.hasInDoubt {
		l.logger.Info("in-doubt intents are resolved")
		return
	}
	var coordinators []string
	for _, usage := range status.Coordinators {
		if usage.InDoubt > 0 {
			coordinators = append(coordinators, status.Topology.GetGroup(usage.Coordinator).Name)
		}
	}
	l.logger.Warn("locks became in-doubt intents", "lock_holder_count", count, "coordinators", coordinators)
}
