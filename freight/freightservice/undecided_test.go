package freightservice

import (
	"testing"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

func TestOverflowDecidesNoEarlierAttempt(t *testing.T) {
	for request, expected := range map[any]bool{
		&freightv1.BookRequest{}:            false,
		&freightv1.CancelRequest{}:          true,
		&freightv1.AdjustInventoryRequest{}: true,
	} {
		if actual := isUndecided(request, freight.ErrInvalidField); actual != expected {
			t.Errorf("isUndecided(%T, ErrInvalidField) = %t, expected %t", request, actual, expected)
		}
	}
}
