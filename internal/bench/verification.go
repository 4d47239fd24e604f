package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/archive"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/verify"
)

// The values of verification.Outcome.
const (
	outcomeVerified = "verified"
	// outcomeDiffers means that a record or an answer is wrong, whether or not all checks finished.
	outcomeDiffers = "differs"
	// outcomeIncomplete means that a request of the verification failed, and that nothing was found wrong until then.
	outcomeIncomplete = "incomplete"
)

type verification struct {
	Outcome string `json:"outcome"`
	// Error is the reason for an Outcome other than outcomeVerified.
	Error string `json:"error,omitempty"`
	ledger.Verdict
	ResolvedCount int `json:"resolved_outcomes"`
	// History is the check of the run's history, in the scenario that makes one.
	History  *verify.Report `json:"history,omitempty"`
	Duration float64        `json:"duration_s"`
}

// setOutcome derives Outcome and Error from the verdict, the history and checkErr, the error of the checks.
// It returns nil only for outcomeVerified.
func (v *verification) setOutcome(checkErr error) error {
	switch {
	case v.DiscrepancyCount > 0:
		v.Outcome = outcomeDiffers
		checkErr = errors.Join(fmt.Errorf("%d discrepancies; the first: %s", v.DiscrepancyCount, v.Discrepancies[0]), checkErr)
	case checkErr == nil:
		v.Outcome = outcomeVerified
		return nil
	case errors.Is(checkErr, archive.ErrMismatch), v.History != nil && !v.History.IsVerified:
		v.Outcome = outcomeDiffers
	default:
		v.Outcome, v.Error = outcomeIncomplete, checkErr.Error()
		return fmt.Errorf("verification is incomplete, with no discrepancy so far: %w", checkErr)
	}
	v.Error = checkErr.Error()
	return fmt.Errorf("verification failed: %w", checkErr)
}

func (r *run) verifyState(ctx context.Context) error {
	r.progress.Print("verifying")
	start := time.Now()
	verification := &r.report.Verification
	r.ledger.BookingReaders = r.listBookingReaders()
	resolvedCount, err := r.driver.ResolveOutcomes(ctx)
	verification.ResolvedCount += resolvedCount
	if err = errors.Join(err, r.finishConsumers()); err == nil {
		verification.Verdict, err = r.ledger.Verify(ctx, r.clients, r.history)
	} else {
		verification.Verdict = r.ledger.GetAnswerVerdict()
	}
	if err == nil {
		err = r.getArchiveSpec().Verify(ctx, r.clients[0], r.storedBookingCount)
	}
	verification.Duration = time.Since(start).Seconds()
	if r.scenario == scenarioFaults {
		err = errors.Join(err, r.verifyHistory(ctx))
	}
	err = verification.setOutcome(err)
	r.report.IsVerified = err == nil
	r.isDataKept = r.isDataKept || err != nil && ctx.Err() == nil
	return err
}
