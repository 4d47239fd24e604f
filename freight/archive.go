package freight

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx"
)

// The names of the retention rules.
const (
	// BookingRule archives finished bookings, and WindowRule frees past windows. Their parameters are a Horizon as JSON.
	BookingRule = "freight-bookings"
	WindowRule  = "freight-windows"
	// These delete the records of rejected bookings, amendments and adjustments whose ID is a UUIDv7.
	RejectionRule  = "freight-rejections"
	AmendmentRule  = "freight-amendments"
	AdjustmentRule = "freight-adjustments"
)

// Horizon says what is past, because neither a window nor a voyage has a date.
//
// A cancelled or expired booking is always finished, and a reservation never is. A committed booking that holds windows is
// finished if they are all past. One without windows is finished if it has slots, and all its voyages have departed.
type Horizon struct {
	// BeforeWindow is above every past window.
	BeforeWindow    int64    `json:"beforeWindow,omitempty"`
	DepartedVoyages []Record `json:"departedVoyages,omitempty"`
}

// ArchiveSummary has the counts of BookingRule and WindowRule.
type ArchiveSummary struct {
	Bookings fencetx.RetentionSummary `json:"bookings"`
	Windows  fencetx.RetentionSummary `json:"windows"`
}

// Archive runs BookingRule and then WindowRule, as fencetx.Client.FreeFinished does. It sets request.Rule and request.Parameters.
// For WindowRule, request.IDPrefix selects berths.
func (c *Client) Archive(ctx context.Context, request fencetx.RetentionRequest, horizon Horizon) (summary ArchiveSummary, err error) {
	parameters, err := json.Marshal(horizon)
	if err != nil {
		return summary, err
	}
	request.Rule, request.Parameters = BookingRule, string(parameters)
	summary.Bookings, err = c.cluster.FreeFinished(ctx, request)
	if err != nil || horizon.BeforeWindow == 0 {
		return summary, err
	}
	request.Rule, request.Directory = WindowRule, ""
	summary.Windows, err = c.cluster.FreeFinished(ctx, request)
	return summary, err
}

func registerRetention(registry *fencetx.Registry) {
	closeWindowsProcedure.Register(registry, closeWindows)
	for _, rule := range []fencetx.RetentionRule{
		{Name: BookingRule, Prefix: bookingPrefix, IsArchived: true, IsTombstone: isTombstone, Select: selectBookings, Release: deleteFallbacks},
		{Name: WindowRule, Prefix: windowPrefix, AtSites: true, Select: selectPastWindows, Release: closeBerths},
		{Name: RejectionRule, Prefix: bookingPrefix, Select: selectRejections},
		{Name: AmendmentRule, Prefix: amendmentPrefix},
		{Name: AdjustmentRule, Prefix: adjustmentPrefix},
	} {
		registry.RegisterRetention(rule)
	}
}

func parseHorizon(parameters string) (horizon Horizon, _ error) {
	if parameters == "" {
		return horizon, nil
	}
	input := json.NewDecoder(strings.NewReader(parameters))
	input.DisallowUnknownFields()
	if err := input.Decode(&horizon); err != nil {
		return horizon, newInvalidError("parameters: %v", err)
	}
	if horizon.BeforeWindow < 0 {
		return horizon, newInvalidError("beforeWindow %d is negative", horizon.BeforeWindow)
	}
	for index, voyage := range horizon.DepartedVoyages {
		horizon.DepartedVoyages[index].ID = NormalizeID(voyage.ID)
	}
	return horizon, nil
}

func (h *Horizon) isFinished(stored *StoredBooking) bool {
	slots := stored.Booking.Slots
	switch {
	case stored.Status != StatusCommitted:
		return stored.Status == StatusCancelled || stored.Status == StatusExpired
	case len(stored.Berths) > 0:
		return !slices.ContainsFunc(stored.Berths, func(held BerthWindow) bool { return held.Window >= h.BeforeWindow })
	default:
		return len(slots) > 0 && !slices.ContainsFunc(slots, func(slot SlotRequest) bool {
			return !slices.Contains(h.DepartedVoyages, Record{Site: slot.Site, ID: NormalizeID(slot.Voyage)})
		})
	}
}

func selectBookings(ctx context.Context, tx *fencetx.Tx, criteria fencetx.Criteria, candidates []fencetx.Candidate) error {
	horizon, err := parseHorizon(criteria.Parameters)
	if err != nil {
		return err
	}
	bookingIDs, records := make([]string, len(candidates)), make([]outcome, len(candidates))
	for index, candidate := range candidates {
		bookingIDs[index], records[index] = candidate.ID, outcome{data: string(candidate.Value)}
	}
	output, err := readChoices(ctx, tx, bookingIDs, records)
	if err != nil {
		return err
	}
	for index := range candidates {
		candidate := &candidates[index]
		stored, err := decodeStoredBooking(candidate.ID, output[2*index], output[2*index+1])
		if err != nil {
			return err
		}
		if horizon.isFinished(&stored) {
			candidate.IsFinished, candidate.Document, candidate.Tombstone = true, stored.FormatDocument(), encodeTombstone(&stored)
		}
	}
	return nil
}

// deleteFallbacks deletes the fallback records of committed bookings. The end of a booking has deleted its own.
func deleteFallbacks(ctx context.Context, tx *fencetx.Tx, candidates []fencetx.Candidate) error {
	var operations []operation
	for _, candidate := range candidates {
		stored, err := decodeBookingRecord(candidate.ID, string(candidate.Value))
		if err != nil {
			return err
		}
		if stored.Status.IsActive() {
			operations = appendFallbackReads(operations, &stored.Booking, 0)
		}
	}
	for index := range operations {
		operations[index].kind = operationDelete
	}
	return runRounds(ctx, tx, len(operations), func(ctx context.Context, tx *fencetx.Tx, start, end int) error {
		_, err := executeOperations(ctx, tx, operations[start:end])
		return err
	})
}

func selectRejections(_ context.Context, _ *fencetx.Tx, _ fencetx.Criteria, candidates []fencetx.Candidate) error {
	for index, candidate := range candidates {
		candidates[index].IsFinished = len(candidate.Value) > 1 && Status(candidate.Value[1]) == StatusRejected
	}
	return nil
}

// markExpiredIDs gives expiredRecord to each absent booking whose ID is below the floor.
func markExpiredIDs(ctx context.Context, tx *fencetx.Tx, bookingIDs []string, records []outcome) error {
	var keys []fencetx.Key
	var indexes []int
	for index, record := range records {
		if record.status == outcomeAbsent {
			keys, indexes = append(keys, GetBookingKey(bookingIDs[index])), append(indexes, index)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	areExpired, err := tx.FindExpiredIDs(ctx, keys...)
	for position, isExpired := range areExpired {
		if isExpired {
			records[indexes[position]] = outcome{data: expiredRecord}
		}
	}
	return err
}

// newAbsenceError returns the error for a booking that has no record.
func newAbsenceError(ctx context.Context, tx *fencetx.Tx, bookingID string) error {
	areExpired, err := tx.FindExpiredIDs(ctx, GetBookingKey(bookingID))
	switch {
	case err != nil:
		return err
	case areExpired[0]:
		return fencetx.NewIDExpiredError(bookingID)
	default:
		return newBookingNotFoundError(bookingID)
	}
}
