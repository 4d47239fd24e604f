package gateway

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/headroom"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A round goes to all coordinators if there are at most maxBroadcastCount, and otherwise to those that a
	// shard has named within namedPeriod.
	maxBroadcastCount, namedPeriod = 64, 10 * time.Second
	// querySpacing is the mean interval between the queries of a node's rounds, so larger rounds are rarer.
	querySpacing = 250 * time.Microsecond
)

// queryRound is shared by the snapshots that began after the previous round was sent.
type queryRound struct {
	number        uint64
	snapshotCount int
	// lastCommits is indexed by coordinator. It has the first answer to this round or a later one, or 0.
	lastCommits []clock.Timestamp
	// answerCount counts those answers, and highestCommit is their maximum.
	answerCount   int
	highestCommit clock.Timestamp
	// running has the snapshots whose first runs an answer may supersede. None has a timestamp below lowestTimestamp.
	running         container.List[*freshSnapshot]
	lowestTimestamp clock.Timestamp
}

func (r *queryRound) addRunning(s *freshSnapshot) {
	r.running.PushBack(&s.runningLink, s)
	r.lowestTimestamp = min(r.lowestTimestamp, s.arrivedAt.Add(s.margin))
}

func (r *queryRound) recordAnswer(answer *protocol.LastCommit, groupCount int) {
	r.lastCommits = container.Extend(r.lastCommits, groupCount)
	r.lastCommits[answer.Coordinator] = max(answer.Timestamp, 1)
	r.answerCount, r.highestCommit = r.answerCount+1, max(r.highestCommit, answer.Timestamp)
	if answer.Timestamp > r.lowestTimestamp {
		for s := range r.running.Iterate() {
			s.supersedeIfStale(answer.Timestamp)
		}
	}
}

func (r *queryRound) getLastCommit(coordinator ident.GroupID) clock.Timestamp {
	if int(coordinator) >= len(r.lastCommits) {
		return 0
	}
	return r.lastCommits[coordinator]
}

// queryTarget is the state of the queries to one coordinator. Its times are local.
type queryTarget struct {
	coordinator              ident.GroupID
	sentRound, answeredRound uint64
	// requiredRound is the last round of a snapshot that needs the coordinator's answer.
	requiredRound                 uint64
	namedUntil, requeryAt, sentAt time.Duration
	// waiting has the snapshots that this coordinator's next answer resumes.
	waiting container.List[*freshSnapshot]
	link    container.Link[*queryTarget]
}

// commitQueries asks the coordinators for their last commits, once for all snapshots that began before (rule N1).
type commitQueries struct {
	env *environment.Environment
	// rounds has consecutive numbers, from the oldest round with a snapshot. Only the last can be above sentRound.
	rounds      container.Queue[*queryRound]
	sentRound   uint64
	pacer       timer.Pacer
	interval    time.Duration
	hasHeadroom bool
	// targets is indexed by group and is nil for a shard. targetList has its other elements.
	targets, targetList []*queryTarget
	required            container.List[*queryTarget]
	message             protocol.LastCommitQuery
}

// SetHasHeadroom with true shortens the interval between query rounds, which is a part of each fresh snapshot's margin.
func (g *Gateway) SetHasHeadroom(hasHeadroom bool) { g.queries.hasHeadroom = hasHeadroom }

// newCommitQueries starts at a random number, so that an answer to an earlier process matches no round.
func newCommitQueries(env *environment.Environment) *commitQueries {
	return &commitQueries{env: env, sentRound: env.Random.Uint64() >> 1}
}

// joinRound returns the next round that will be sent. The caller passes it to leaveRound.
func (q *commitQueries) joinRound() *queryRound {
	if !q.hasUnsentRound() {
		q.rounds.Push(&queryRound{number: q.sentRound + 1, lowestTimestamp: clock.Never})
	}
	round := q.getLastRound()
	round.snapshotCount++
	return round
}

func (q *commitQueries) leaveRound(round *queryRound) {
	round.snapshotCount--
	invariant.Check(round.snapshotCount >= 0, "a snapshot leaves its query round once")
	for q.rounds.GetLength() > 0 && q.getFirstRound().snapshotCount == 0 {
		q.rounds.Pop()
	}
}

func (q *commitQueries) getFirstRound() *queryRound { return *q.rounds.Get(0) }

func (q *commitQueries) getLastRound() *queryRound { return *q.rounds.Get(q.rounds.GetLength() - 1) }

func (q *commitQueries) hasUnsentRound() bool {
	return q.rounds.GetLength() > 0 && q.getLastRound().number > q.sentRound
}

// addTargets adds the coordinators of a later topology.
func (q *commitQueries) addTargets() {
	for group := ident.GroupID(len(q.targets)); int(group) <= len(q.env.Topology.Groups); group++ {
		var target *queryTarget
		if q.env.HasRole(group, topology.RoleCoordinator) {
			target = &queryTarget{coordinator: group}
			q.targetList = append(q.targetList, target)
		}
		q.targets = append(q.targets, target)
	}
}

// collectAnswers returns the highest answer of writers to round, and one of them that has not answered, or nil.
// It requires the missing answers.
func (q *commitQueries) collectAnswers(round *queryRound, writers ident.GroupSet) (floor clock.Timestamp, missing *queryTarget) {
	q.addTargets()
	namedUntil := q.env.Clock.GetElapsed() + namedPeriod
	for coordinator := range writers.Iterate() {
		// A frame carries its sender's topology, so only a malformed reply names a group that is no coordinator.
		if int(coordinator) >= len(q.targets) || q.targets[coordinator] == nil {
			continue
		}
		target, lastCommit := q.targets[coordinator], round.getLastCommit(coordinator)
		target.namedUntil = namedUntil
		floor = max(floor, lastCommit)
		if lastCommit == 0 {
			missing = target
			q.requireAnswer(target, round)
		}
	}
	return floor, missing
}

func (q *commitQueries) requireAnswer(target *queryTarget, round *queryRound) {
	target.requiredRound = max(target.requiredRound, round.number)
	if !target.link.IsLinked() {
		q.required.PushBack(&target.link, target)
	}
}

// completeRound queries the coordinators that a round which was sent has omitted.
func (q *commitQueries) completeRound(round *queryRound) {
	for _, target := range q.targetList {
		if target.sentRound < round.number && !q.isThrottled(target, q.env.Clock.GetElapsed()) {
			q.sendQuery(target, false)
		}
	}
}

func (q *commitQueries) sendQuery(target *queryTarget, isRequired bool) {
	target.sentRound, target.sentAt = q.sentRound, q.env.Clock.GetElapsed()
	q.message = protocol.LastCommitQuery{Coordinator: target.coordinator, Round: q.sentRound, IsRequired: isRequired}
	q.env.SendToLeader(target.coordinator, &q.message)
}

// repeatQueryToFollowers sends the last query to the coordinator's other replicas. They name their leader and forward the query to it.
func (q *commitQueries) repeatQueryToFollowers() {
	leader := q.env.Routes.GetLeader(q.message.Coordinator)
	for _, replica := range q.env.Topology.GetGroup(q.message.Coordinator).Replicas {
		if replica != leader {
			q.env.Links.Send(replica, &q.message)
		}
	}
}

// sendDueQueries sends nothing while the node has no fresh snapshot.
func (q *commitQueries) sendDueQueries() {
	now := q.env.Clock.GetElapsed()
	if q.hasUnsentRound() && q.pacer.GetDelay(now, q.interval) == 0 {
		q.sendRound(now)
	}
	for target := range q.required.Iterate() {
		switch required := target.requiredRound; {
		case required <= target.answeredRound || q.rounds.GetLength() == 0 || required < q.getFirstRound().number:
			target.link.Remove()
		case q.isThrottled(target, now):
		case required <= q.sentRound && target.sentRound < required:
			q.postponeRequery(target)
			q.sendQuery(target, true)
		case now >= target.requeryAt:
			q.postponeRequery(target)
			q.sendQuery(target, true)
			q.repeatQueryToFollowers()
		}
	}
}

func (q *commitQueries) postponeRequery(target *queryTarget) {
	leader := q.env.Routes.GetLeader(target.coordinator)
	target.requeryAt = q.env.Clock.GetElapsed() + q.env.GetPairTimers(leader).RequeryInterval + 2*q.env.Gate.GetRelayDelay(leader)
}

// isThrottled reports that the relays to the coordinator are overloaded, and that its next query is not due. That one also
// answers the rounds before it.
func (q *commitQueries) isThrottled(target *queryTarget, now time.Duration) bool {
	return now-target.sentAt < q.env.Gate.GetPeriodicInterval(q.env.Routes.GetLeader(target.coordinator))
}

func (q *commitQueries) sendRound(now time.Duration) {
	q.addTargets()
	q.sentRound++
	q.interval = 0
	for _, target := range q.targetList {
		if (len(q.targetList) <= maxBroadcastCount || now < target.namedUntil) && !q.isThrottled(target, now) {
			q.sendQuery(target, false)
			q.interval += querySpacing
		}
	}
	q.interval = headroom.ScaleInterval(max(q.interval, q.env.Settings.FrameInterval/2), q.hasHeadroom)
	q.pacer.Record(now, q.interval)
}

// recordAnswer returns the coordinator's target if answer is the first to one of the rounds, and otherwise nil.
func (q *commitQueries) recordAnswer(answer *protocol.LastCommit) *queryTarget {
	if q.rounds.GetLength() == 0 || answer.Round > q.sentRound {
		return nil
	}
	q.addTargets()
	target, firstNumber := q.targets[answer.Coordinator], q.getFirstRound().number
	firstUnanswered := max(target.answeredRound+1, firstNumber)
	if answer.Round < firstUnanswered {
		return nil
	}
	for number := firstUnanswered; number <= answer.Round; number++ {
		(*q.rounds.Get(int(number - firstNumber))).recordAnswer(answer, len(q.targets))
	}
	target.answeredRound = answer.Round
	q.postponeRequery(target)
	return target
}
