package virtualtime

import (
	"testing"
	"testing/synctest"
)

func TestOnlyBubbleIsDetected(t *testing.T) {
	EnableDetection()
	if IsActive() {
		t.Error("IsActive is true outside a bubble")
	}
	synctest.Test(t, func(t *testing.T) {
		if !IsActive() {
			t.Error("IsActive is false in a bubble")
		}
	})
}
