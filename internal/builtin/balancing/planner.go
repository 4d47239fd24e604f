package balancing

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// windowLength surveys, all after the last operation, precede a decision.
	windowLength = int(30*time.Second/SurveyInterval) + 1
	// outageDelay follows an outage, and the start of a planner, which cannot know what preceded it.
	outageDelay = time.Minute
	// lateTimeout is how long a machine is late before its replicas move. Its shards have other leaders much earlier.
	lateTimeout = 2 * time.Minute
	// A replica stays for minMoveInterval after a move. Each move within maxMoveInterval of its end doubles that time,
	// because load or lateness that a group causes itself follows it to any machine.
	minMoveInterval, maxMoveInterval = 5 * time.Minute, 6 * time.Hour
	// A shard is not split within splitRetryDelay of a split whose target has less than minSplitYield of the source's load.
	splitRetryDelay, minSplitYield = time.Hour, 0.125
	// The controller takes a step in each stepInterval, until the operation has started or startTimeout has passed.
	stepInterval, startTimeout = 250 * time.Millisecond, 20 * time.Second
	// A move is undone once its target, which is no voter yet, has been silent for targetTimeout.
	targetTimeout = time.Minute
	// maxRecordCount bounds Status.Records.
	maxRecordCount = 10
)

// Cluster is a Planner's access to the nodes. Its methods may block for a bounded time.
type Cluster interface {
	membership.Cluster
	// FetchReports returns a map, which is not nil, without the nodes that do not answer or have no report yet.
	FetchReports(nodes []ident.NodeID) map[ident.NodeID]*Report
}

// The values of Record.State, apart from the description of a failure.
const (
	StateStarting = "starting"
	StateRunning  = "running"
	StateFinished = "finished"
)

// Record is an operation that a planner has selected.
type Record struct {
	Operation
	// SelectedAt is a local time.
	SelectedAt time.Duration
	State      string
	goal       membership.Goal
	// targetAnsweredAt is the local time of the last survey that the target of a move answered.
	targetAnsweredAt time.Duration
	// isUndoRequested reports that the planner has requested the placement that preceded the move.
	isUndoRequested bool
}

// Status is what a planner tells an operator.
type Status struct {
	// WaitReason is empty unless the planner is paused.
	WaitReason string
	// Records has the last operations, oldest first.
	Records []Record
}

// groupHistory limits the operations on one group. Its times are local.
type groupHistory struct {
	// placement is that of the last step, or nil before the first.
	placement                []ident.NodeID
	moveInterval, nextMoveAt time.Duration
	// splitTarget is the shard that the last split, at splitAt, has added.
	splitTarget ident.GroupID
	splitAt     time.Duration
}

// Planner runs one operation at a time on the nodes of one site. All its state is soft.
type Planner struct {
	site   int
	logger *slog.Logger
	status Status
	window window
	// resumeAt is the local time at which outageDelay ends.
	resumeAt time.Duration
	// wasRecovering reports that a node was not ready in the last survey.
	wasRecovering bool
	lateSince     map[ident.NodeID]time.Duration
	histories     map[ident.GroupID]groupHistory
	// refused has the operations that have failed to start since the last one started.
	refused []Operation
}

// NewPlanner returns the planner of the site with the given index, at the local time now.
func NewPlanner(site int, now time.Duration, logger *slog.Logger) *Planner {
	return &Planner{site: site, logger: logger, resumeAt: now + outageDelay,
		lateSince: map[ident.NodeID]time.Duration{}, histories: map[ident.GroupID]groupHistory{}}
}

// findRecord returns the last record if it has state, and otherwise nil.
func (p *Planner) findRecord(state string) *Record {
	if count := len(p.status.Records); count > 0 && p.status.Records[count-1].State == state {
		return &p.status.Records[count-1]
	}
	return nil
}

// Advance takes one step at the local time now, and returns the time until the next. It sets controller.Cluster.
func (p *Planner) Advance(now time.Duration, controller membership.Controller, cluster Cluster) time.Duration {
	controller.Cluster = cluster
	// A discard returns a node to an earlier topology.
	p.status.Records = slices.DeleteFunc(p.status.Records, func(record Record) bool {
		return controller.Topology.FindGroup(record.Group) == nil || controller.Topology.FindNode(record.Target) == nil
	})
	layout := controller.Topology
	p.observeMoves(now, layout)
	if record := p.findRecord(StateStarting); record != nil {
		p.startOperation(now, record, controller)
	} else if latest := takeSurvey(cluster, layout, &layout.Sites[p.site]); p.addSurvey(now, layout, latest) {
		if operation := p.selectNextOperation(p.buildSite(now, layout)); operation != nil {
			p.addRecord(now, layout, *operation)
		}
	} else if running := p.findRecord(StateRunning); running != nil && running.Kind == KindMove {
		p.checkMoveTarget(now, running, latest, controller)
	}
	if p.findRecord(StateStarting) != nil {
		return stepInterval
	}
	return SurveyInterval
}

// observeMoves delays the next move of each group whose placement has changed, whoever requested that.
func (p *Planner) observeMoves(now time.Duration, layout *topology.Topology) {
	for index := range layout.Groups {
		group := &layout.Groups[index]
		history := p.histories[group.ID]
		if history.placement != nil && !slices.Equal(history.placement, group.Descriptor.Placement) {
			if now-history.nextMoveAt >= maxMoveInterval {
				history.moveInterval = 0
			}
			history.moveInterval = min(max(2*history.moveInterval, minMoveInterval), maxMoveInterval)
			history.nextMoveAt = now + history.moveInterval
		}
		// The copy of a replica can take longer than moveInterval.
		if !group.Descriptor.IsPlaced() {
			history.nextMoveAt = max(history.nextMoveAt, now+minMoveInterval)
		}
		history.placement = group.Descriptor.Placement
		p.histories[group.ID] = history
	}
}

// selectNextOperation repeats a refused operation only if no other one would gain.
func (p *Planner) selectNextOperation(site Site) *Operation {
	if operation := SelectOperation(site, p.refused...); operation != nil || len(p.refused) == 0 {
		return operation
	}
	p.refused = nil
	return SelectOperation(site)
}

// checkMoveTarget requests the previous placement once the target of the running move has been silent for
// targetTimeout. A silent target that votes is an outage, which has already ended record.
func (p *Planner) checkMoveTarget(now time.Duration, record *Record, latest survey, controller membership.Controller) {
	if latest[controller.Topology.FindNode(record.Target).ID] != nil {
		record.targetAnsweredAt = now
		return
	}
	p.status.WaitReason = describeSilence(record.Target)
	if now-record.targetAnsweredAt < targetTimeout {
		return
	}
	record.isUndoRequested = true
	undo := record.goal
	undo.Change.Node, undo.Source = record.Source, record.Target
	if _, err := controller.Advance(undo); err != nil {
		p.setState(record, "failed: "+err.Error())
	}
}

// addSurvey reports whether the planner may select an operation.
func (p *Planner) addSurvey(now time.Duration, layout *topology.Topology, latest survey) (mayPlan bool) {
	site, running := &layout.Sites[p.site], p.findRecord(StateRunning)
	outage := latest.describeOutage(layout, site)
	// A group that hands over briefly has no leader, so one such survey is no outage.
	recovery := latest.describeRecovery(layout, site)
	if p.wasRecovering && running == nil {
		outage = cmp.Or(outage, recovery)
	}
	p.wasRecovering = recovery != ""
	switch {
	case running == nil:
	case running.isFinished(layout):
		p.setState(running, StateFinished)
	case outage != "":
		p.setState(running, "left to its group, because "+outage)
	case running.isUndoRequested && !running.hasStarted(layout):
		p.setState(running, "undone, because "+describeSilence(running.Target))
	case running.Kind == KindMove && !running.hasStarted(layout):
		p.setState(running, "undone by another move")
	}
	if outage != "" {
		p.resumeAt = now + outageDelay
	}
	p.status.WaitReason = cmp.Or(outage, describeChange(layout, p.site))
	if p.status.WaitReason != "" || running != nil {
		p.window = nil
		return false
	}
	for _, id := range site.Nodes {
		if latest[id] == nil || !latest[id].IsLate {
			delete(p.lateSince, id)
		} else if _, wasLate := p.lateSince[id]; !wasLate {
			p.lateSince[id] = now
		}
	}
	p.window = append(p.window[max(len(p.window)+1-windowLength, 0):], latest)
	if now < p.resumeAt {
		p.status.WaitReason = "a start or an outage was less than " + outageDelay.String() + " ago"
	}
	return now >= p.resumeAt && len(p.window) == windowLength && !p.wasRecovering
}

// buildSite averages the window, and applies the limits of the histories.
func (p *Planner) buildSite(now time.Duration, layout *topology.Topology) (site Site) {
	for _, id := range layout.Sites[p.site].Nodes {
		node := p.window.averageNode(layout, id)
		if node == nil {
			continue
		}
		lateSince, isLate := p.lateSince[id]
		node.StaysLate = isLate && now-lateSince >= lateTimeout
		for index := range node.Replicas {
			replica := &node.Replicas[index]
			history := p.histories[replica.Group]
			replica.IsMovable = replica.IsMovable && now >= history.nextMoveAt
			if history.splitTarget != 0 && now-history.splitAt < splitRetryDelay &&
				p.window.averageLeaderCores(layout.GetGroup(history.splitTarget)) < minSplitYield*replica.LeaderCores {
				replica.IsSplittable = false
			}
		}
		site = append(site, *node)
	}
	return site
}

func (p *Planner) addRecord(now time.Duration, layout *topology.Topology, operation Operation) {
	record, group := Record{Operation: operation, SelectedAt: now, targetAnsweredAt: now}, layout.FindGroup(operation.Group)
	switch site := &layout.Sites[group.Site]; operation.Kind {
	case KindMove:
		record.goal = membership.Goal{Change: topology.Change{Kind: topology.ChangeMoveReplica, Group: group.Name}, Source: operation.Source}
	case KindSplit:
		record.goal.Change = topology.NewSplitGoal(layout.Changes, group.Name)
	case KindAddCoordinator:
		record.goal.Change = topology.Change{Kind: topology.ChangeAddGroup, Site: site.Name, CoordinatorCount: uint32(len(site.Coordinators) + 1)}
	}
	record.goal.Change.Node = operation.Target
	p.setState(&record, StateStarting)
	p.status.Records = append(p.status.Records[max(len(p.status.Records)+1-maxRecordCount, 0):], record)
	p.window = nil
}

// startOperation runs the controller until the topology has the operation. The groups then finish it unaided. It never
// sets Goal.SkipsHandover, which would abort transactions.
func (p *Planner) startOperation(now time.Duration, record *Record, controller membership.Controller) {
	if record.hasStarted(controller.Topology) {
		p.setState(record, StateRunning)
		p.refused = nil
		if record.Kind == KindSplit {
			p.recordSplit(now, controller.Topology, record)
		}
		return
	}
	progress, err := controller.Advance(record.goal)
	switch {
	case err != nil:
		p.setState(record, "failed: "+err.Error())
	case progress.WaitReason != "" && now-record.SelectedAt >= startTimeout:
		p.setState(record, "not started: "+progress.WaitReason)
	default:
		return
	}
	p.refused = append(p.refused, record.Operation)
}

func (p *Planner) recordSplit(now time.Duration, layout *topology.Topology, record *Record) {
	id := layout.FindGroup(record.Group).ID
	history := p.histories[id]
	history.splitTarget, history.splitAt = record.findAddedGroup(layout), now
	history.nextMoveAt = max(history.nextMoveAt, now+minMoveInterval)
	p.histories[id] = history
}

func (p *Planner) setState(record *Record, state string) {
	record.State = state
	p.logger.Info("balancing", "operation", record.String(), "reason", record.Reason, "state", state)
}

// findAddedGroup returns the group of a split or a new coordinator, or 0 if layout lacks it.
func (r *Record) findAddedGroup(layout *topology.Topology) ident.GroupID {
	template := layout.FindGroup(r.Group)
	groups, number := layout.Sites[template.Site].Coordinators, int(r.goal.Change.CoordinatorCount)
	if r.Kind == KindSplit {
		groups, number = layout.ListSplitTargets(template.ID), int(r.goal.Change.ShardCount)
	}
	if number > len(groups) {
		return 0
	}
	return groups[number-1]
}

func (r *Record) hasStarted(layout *topology.Topology) bool {
	if r.Kind == KindMove {
		return slices.Contains(layout.FindGroup(r.Group).Descriptor.Placement, layout.FindNode(r.Target).ID)
	}
	return r.findAddedGroup(layout) != 0
}

// isFinished also holds for a move while a substitute replaces another node of the placement.
func (r *Record) isFinished(layout *topology.Topology) bool {
	if r.Kind == KindMove {
		descriptor := &layout.FindGroup(r.Group).Descriptor
		return descriptor.IsStable() && descriptor.HasVoter(layout.FindNode(r.Target).ID)
	}
	added := r.findAddedGroup(layout)
	return added == 0 || !layout.IsSplitUnfinished(added)
}
