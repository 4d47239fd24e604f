package bench

import (
	"cmp"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/measure"
)

const (
	maxSlowRequests   = 10
	enteringCriterion = "90% of bookings that enter at the site timely"
)

// enteringBookings has the fields of scenarioDetails for the bookings whose home is a disturbed site.
type enteringBookings struct {
	BaselineGoodput  float64  `json:"baseline_goodput"`
	DisturbedGoodput float64  `json:"disturbed_goodput"`
	Recovery         *float64 `json:"recovery_s"`
}

type slowRequest struct {
	Time      float64 `json:"time_s"`
	Latency   float64 `json:"latency_ms"`
	Operation string  `json:"operation"`
	BookingID string  `json:"booking_id,omitempty"`
	Home      string  `json:"home"`
	// IsAffected is set only for bookings and repeats.
	IsAffected bool   `json:"affected"`
	IsRetried  bool   `json:"retried"`
	Failure    string `json:"failure,omitempty"`
}

// describeDisturbance reports the slowest requests and the entering bookings that arrived from start to end.
func (r *run) describeDisturbance(timelines measure.Timelines, start, end time.Duration) {
	details := r.report.Details
	if len(r.plan.affectedSites) > 0 {
		details.Entering = &enteringBookings{
			BaselineGoodput:  timelines.Entering.GetGoodput(r.getTime(0), start),
			DisturbedGoodput: timelines.Entering.GetGoodput(start, end),
			Recovery:         findRecovery(timelines.Entering, start, end, recoveryRatio),
		}
	}
	samples, _ := timelines.Peaks.FindSlowest(start, end)
	for _, sample := range samples[:min(len(samples), maxSlowRequests)] {
		request := slowRequest{
			Time: sample.Scheduled.Round(time.Millisecond).Seconds(), Latency: convertToMilliseconds(sample.GetLatency()),
			Operation: sample.Operation.String(), Home: r.bed.Sites[sample.Home],
			IsAffected: sample.IsAffected, IsRetried: sample.IsRetried, Failure: sample.Failure,
		}
		if sample.Operation != measure.Quote {
			request.BookingID = r.source.GetBookingID(sample.Index)
		}
		details.Slowest = append(details.Slowest, request)
	}
}

// findServiceRecovery is findRecovery for the service level, of the bookings and of the other requests.
func findServiceRecovery(timelines measure.Timelines, start, end time.Duration) *float64 {
	bookings := findRecovery(timelines.Bookings, start, end, 1-measure.MaxFailureRatio)
	if bookings == nil || len(timelines.Others) == 0 {
		return bookings
	}
	if others := findRecovery(timelines.Others, start, end, 1-measure.MaxFailureRatio); others != nil {
		return new(max(*bookings, *others))
	}
	return nil
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func (d *scenarioDetails) addDisturbanceLines(text *textBuilder) {
	if d.TimelyRecovery != nil {
		text.addLine("90%% of bookings timely\t%s after the fault", formatSeconds(d.TimelyRecovery))
	}
	if e := d.Entering; e != nil {
		text.addLine("entering at the site\t%.0f/s before, %.0f/s disturbed; recovery %s", e.BaselineGoodput, e.DisturbedGoodput, formatSeconds(e.Recovery))
	}
	for _, request := range d.Slowest {
		text.addLine("slow request\t%.0f ms: %s at %.1f s through %s, %s, affected=%t retried=%t", request.Latency, request.Operation,
			request.Time, request.Home, cmp.Or(request.Failure, "answered"), request.IsAffected, request.IsRetried)
	}
}
