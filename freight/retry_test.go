package freight

import (
	"context"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx"
)

func TestRepeatWhileUnknown(t *testing.T) {
	unknown := fencetx.ErrOutcomeUnknown
	for name, test := range map[string]struct {
		// The context ends with the last response.
		responses []error
		expected  error
	}{
		"a known outcome is final":                {[]error{fencetx.ErrConflict}, fencetx.ErrConflict},
		"a commit resolves":                       {[]error{unknown, unknown, fencetx.ErrConflict, nil}, nil},
		"other content resolves":                  {[]error{unknown, ErrIDReused}, ErrIDReused},
		"a rejection resolves":                    {[]error{unknown, ErrRejected}, ErrRejected},
		"not found does not resolve":              {[]error{unknown, ErrBookingNotFound}, unknown},
		"an outage until the end stays ambiguous": {[]error{unknown, fencetx.ErrUnavailable}, unknown},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		requestCount := 0
		err := repeatWhileUnknown(ctx, func() error {
			if requestCount++; requestCount == len(test.responses) {
				cancel()
			}
			return test.responses[requestCount-1]
		})
		cancel()
		if !errors.Is(err, test.expected) || errors.Is(err, ErrBookingNotFound) || requestCount != len(test.responses) {
			t.Errorf("%s: error is %v after %d requests, expected %v after %d", name, err, requestCount, test.expected, len(test.responses))
		}
	}
}
