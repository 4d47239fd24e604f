package freight

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
)

// maxReleaseWaits bounds the concurrent requests of one confirmReleases.
const maxReleaseWaits = 256

// confirmRelease returns an error if the hold has aborted and a site may still have its locks (rule N2). That is an
// unknown outcome, because the caller's request may have caused the abort.
func (c *Client) confirmRelease(ctx context.Context, holdID string) error {
	err := c.cluster.WaitForRelease(ctx, fencetx.Handle(holdID))
	// ErrInvalidArgument means that the hold has not aborted.
	if err == nil || errors.Is(err, fencetx.ErrInvalidArgument) {
		return nil
	}
	return newUnknownOutcomeError("the release of the hold is not confirmed; repeat the request: %v", err)
}

// confirmReleases changes StatusAborted to StatusHeld in each of holds whose release takes longer than timeout.
// A longer wait would delay the caller's next renewal of its other holds.
func (c *Client) confirmReleases(ctx context.Context, holds []EndedHold, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var waits errgroup.Group
	waits.SetLimit(maxReleaseWaits)
	for index := range holds {
		hold := &holds[index]
		if hold.Status != StatusAborted {
			continue
		}
		waits.Go(func() error {
			if ctx.Err() != nil || c.confirmRelease(ctx, hold.HoldID) != nil {
				hold.Status, hold.Cause = StatusHeld, fmt.Errorf("%w; a site has not confirmed the release of its locks", hold.Cause)
			}
			return nil
		})
	}
	_ = waits.Wait() // No function returns an error.
}
