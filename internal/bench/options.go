package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/archive"
	"github.com/galloway-freight/fencetx/internal/bench/fleet"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/steal"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// The values of --fault and --orphans.
const (
	faultKill       = "kill"
	faultPause      = "pause"
	faultCutOff     = "cut-off"
	faultCutOffSite = "cut-off-site"
	orphansIdle     = "idle"
	orphansRunning  = "running"
)

const (
	defaultDuration         = 30 * time.Second
	defaultScenarioDuration = time.Minute
	defaultWarmUp           = 10 * time.Second
	maxDuration             = 24 * time.Hour
	minLinkHeadroom         = 0.1
	maxScale                = 100
)

// options are the flags of the command. NewCommand describes each.
type options struct {
	stealFactor                        float64
	linkHeadroom                       float64
	faultDuration                      time.Duration
	protocol, reportPath               string
	workload                           string
	rankSeed                           uint64
	omitsExhaustedRecords, printsRanks bool
	isOverloadTargeted                 bool
	scenario, url                      string
	rate, scale                        float64
	duration, warmUp                   time.Duration
	timeout, skew                      time.Duration
	seed                               uint64
	recordsPerSite                     int
	storedBookingCount                 int
	feedConsumerCount                  int
	hasRandomIDs                       bool
	maxInFlight                        int
	fault, orphans                     string
	replayPath, historyPath            string
	profileDirectory                   string
	faultKinds                         []string
	profileNodes                       []string
	cluster                            devcluster.Options
	credentials                        auth.Credentials
	isDataKept                         bool
	generatorCount, entryNodeCount     int
	listenAddress, joinAddress         string
	joinTimeout                        time.Duration
	endpoint                           fleet.Endpoint
}

// applyDefaults fills in the values that depend on other flags. isSet reports whether a flag was given.
func (o *options) applyDefaults(isSet func(flag string) bool) {
	if !isSet("scenario") && slices.Contains(listWorkloads(), o.workload) {
		o.scenario = o.workload
	}
	if !isSet("feed-consumers") && o.scenario == scenarioFaults {
		o.feedConsumerCount = faultConsumerCount
	}
	o.hasRandomIDs = isSet("stored-bookings")
	o.workload = cmp.Or(o.workload, scenarios[o.scenario].workload, workloadMix)
	if !isSet("duration") {
		o.duration = defaultScenarioDuration
		if o.scenario == "mix" || o.scenario == "plain" {
			o.duration = defaultDuration
		}
	}
	if !isSet("warm-up") && o.replayPath == "" {
		o.warmUp = min(defaultWarmUp, o.duration/4).Truncate(measure.Resolution)
	}
	if faults := scenarios[o.scenario].faults; len(faults) > 0 {
		o.fault = cmp.Or(o.fault, faults[0])
	} else if o.url != "" {
		o.fault = cmp.Or(o.fault, faultCutOff)
	}
	o.fault = cmp.Or(o.fault, faultKill)
}

func listScenarios() string { return strings.Join(slices.Sorted(maps.Keys(scenarios)), ", ") }

func (o *options) listFaults() []string {
	if faults := scenarios[o.scenario].faults; len(faults) > 0 {
		return faults
	}
	return []string{faultKill, faultPause, faultCutOff, faultCutOffSite}
}

func (o *options) validateFlags() error {
	switch _, isKnown := scenarios[o.scenario]; {
	case !isKnown:
		return fmt.Errorf("--scenario %q is not one of %s", o.scenario, listScenarios())
	case o.replayPath != "" && o.scenario != "mix" && o.scenario != "plain":
		return fmt.Errorf("--replay cannot be combined with --scenario %s", o.scenario)
	case !slices.Contains(listWorkloads(), o.workload):
		return fmt.Errorf("--workload %q is not one of %s", o.workload, strings.Join(listWorkloads(), ", "))
	case o.workload != cmp.Or(scenarios[o.scenario].workload, o.workload):
		return fmt.Errorf("--workload %s cannot be combined with --scenario %s", o.workload, o.scenario)
	case o.omitsExhaustedRecords && o.workload != workloadUneven:
		return fmt.Errorf("--no-exhausted-records needs the workload %s, not %s", workloadUneven, o.workload)
	case o.isOverloadTargeted && o.scenario != "overload":
		return fmt.Errorf("--few-voyages needs --scenario overload, not %s", o.scenario)
	case o.protocol != protocolGo && o.protocol != protocolGRPC && o.protocol != protocolJSON:
		return fmt.Errorf("--protocol %q is not %s, %s or %s", o.protocol, protocolGo, protocolGRPC, protocolJSON)
	case o.protocol != protocolGo && (o.historyPath != "" || o.scenario == scenarioFaults):
		return fmt.Errorf("--protocol %s does not identify repeats, so it cannot write a history", o.protocol)
	case o.scenario == scenarioApplication && (o.protocol != protocolGo || o.historyPath != ""):
		return fmt.Errorf("--scenario %s cannot be combined with --protocol or --history", o.scenario)
	case !(o.rate > 0) || math.IsInf(o.rate, 0):
		return fmt.Errorf("--rate %v is not a positive number", o.rate)
	case o.duration < time.Second || o.duration > maxDuration:
		return fmt.Errorf("--duration %v is outside 1s to %v", o.duration, maxDuration)
	case o.warmUp < 0 || o.warmUp > maxDuration:
		return fmt.Errorf("--warm-up %v is outside 0 to %v", o.warmUp, maxDuration)
	case o.timeout <= 0 || o.timeout > time.Hour:
		return fmt.Errorf("--timeout %v is not above 0 and at most 1h", o.timeout)
	case !(o.scale > 0 && o.scale <= maxScale):
		return fmt.Errorf("--scale %v is not above 0 and at most %d", o.scale, maxScale)
	case o.storedBookingCount < 0 || o.storedBookingCount > archive.MaxBookingCount:
		return fmt.Errorf("--stored-bookings %d is outside 0 to %d", o.storedBookingCount, archive.MaxBookingCount)
	case o.storedBookingCount > 0 && o.replayPath != "":
		return fmt.Errorf("--replay cannot be combined with --stored-bookings %d", o.storedBookingCount)
	case o.feedConsumerCount < 0 || o.feedConsumerCount > changefeed.MaxPartitionCount:
		return fmt.Errorf("--feed-consumers %d is outside 0 to %d", o.feedConsumerCount, changefeed.MaxPartitionCount)
	case o.feedConsumerCount > 0 && (o.replayPath != "" || o.scenario == scenarioApplication):
		return fmt.Errorf("--feed-consumers cannot be combined with --replay or --scenario %s", scenarioApplication)
	case o.maxInFlight < 1:
		return fmt.Errorf("--max-in-flight %d is below the minimum 1", o.maxInFlight)
	case !slices.Contains(o.listFaults(), o.fault):
		return fmt.Errorf("--fault %q is not one of %s", o.fault, strings.Join(o.listFaults(), ", "))
	case o.faultDuration != 0 && (o.faultDuration < measure.Resolution || o.faultDuration > maxCongestionFault):
		return fmt.Errorf("--fault-duration %v is outside %v to %v", o.faultDuration, measure.Resolution, maxCongestionFault)
	case o.linkHeadroom != 0 && !(o.linkHeadroom >= minLinkHeadroom && o.linkHeadroom <= maxScale):
		return fmt.Errorf("--link-headroom %v is neither 0 nor from %v to %d", o.linkHeadroom, minLinkHeadroom, maxScale)
	case !(o.stealFactor >= 0 && o.stealFactor <= steal.MaxFactor):
		return fmt.Errorf("--uneven-machines %v is outside 0 to %d", o.stealFactor, steal.MaxFactor)
	case o.orphans != orphansIdle && o.orphans != orphansRunning:
		return fmt.Errorf("--orphans %q is not %s or %s", o.orphans, orphansIdle, orphansRunning)
	case len(o.profileNodes) > 0 && o.profileDirectory == "":
		return fmt.Errorf("--profile-nodes %s needs --profile-dir", strings.Join(o.profileNodes, ","))
	}
	_, err := o.selectFaultKinds()
	return cmp.Or(err, o.validateGenerators())
}

func (o *options) validateGenerators() error {
	switch {
	case o.generatorCount < 0 || o.entryNodeCount < 0:
		return fmt.Errorf("--generators %d or --entry-nodes %d is negative", o.generatorCount, o.entryNodeCount)
	case o.generatorCount > 0 && (o.scenario == scenarioFaults || o.scenario == "idle"):
		return fmt.Errorf("--scenario %s needs the clock of one process, so it cannot be combined with --generators", o.scenario)
	case o.generatorCount > 0 && o.listenAddress == "":
		return fmt.Errorf("--generators %d needs an address in --listen", o.generatorCount)
	case o.joinTimeout <= 0:
		return fmt.Errorf("--join-timeout %v is not positive", o.joinTimeout)
	default:
		return nil
	}
}

// getTime returns the time since the start of the run at which fraction of the measured period has passed.
func (o *options) getTime(fraction float64) time.Duration {
	return o.warmUp + time.Duration(fraction*float64(o.duration))
}

// scaleCount applies --scale to a scenario's count of long bookings.
func (o *options) scaleCount(count int) int { return max(int(math.Round(float64(count)*o.scale)), 1) }
