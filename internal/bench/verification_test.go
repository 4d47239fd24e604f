package bench

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/bench/archive"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/verify"
)

func TestOutcomeDistinguishesAFailedReadFromADiscrepancy(t *testing.T) {
	readErr := fmt.Errorf("read the counters: %w", context.DeadlineExceeded)
	discrepancy := ledger.Verdict{DiscrepancyCount: 1, Discrepancies: []string{"voyage V1 has the quantity 3"}}
	for name, test := range map[string]struct {
		verification                    verification
		checkErr                        error
		expectedOutcome, expectedReason string
	}{
		"no error":                   {verification{}, nil, outcomeVerified, ""},
		"failed read":                {verification{}, readErr, outcomeIncomplete, "read the counters"},
		"failed read, valid history": {verification{History: &verify.Report{IsVerified: true}}, readErr, outcomeIncomplete, "read the counters"},
		"discrepancy":                {verification{Verdict: discrepancy}, nil, outcomeDiffers, "voyage V1"},
		"discrepancy, failed read":   {verification{Verdict: discrepancy}, readErr, outcomeDiffers, "voyage V1"},
		"stored booking":             {verification{}, fmt.Errorf("%w: bk-1", archive.ErrMismatch), outcomeDiffers, "bk-1"},
		"history violation":          {verification{History: &verify.Report{}}, readErr, outcomeDiffers, "read the counters"},
	} {
		t.Run(name, func(t *testing.T) {
			result := report{Verification: test.verification}
			err := result.Verification.setOutcome(test.checkErr)
			actual := result.Verification
			if actual.Outcome != test.expectedOutcome || !strings.Contains(actual.Error, test.expectedReason) || (err == nil) != (test.expectedReason == "") {
				t.Errorf("setOutcome = %v with %+v, expected the outcome %q and the reason %q", err, actual, test.expectedOutcome, test.expectedReason)
			}
			if text := result.formatText(); err != nil && !strings.Contains(text, test.expectedOutcome+": ") {
				t.Errorf("the text report lacks the outcome %q:\n%s", test.expectedOutcome, text)
			}
		})
	}
}
