package cli

import (
	"testing"
	"time"
)

func TestDurationAcceptsDays(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"30d": 720 * time.Hour, "1d12h": 36 * time.Hour, "0.5d": 12 * time.Hour, "90m": 90 * time.Minute,
		"30": 0, "d": 0, "-1d": 0, "1h2d": 0, "2d-1h": 0, "213504d": 0,
	} {
		var actual longDuration
		err := actual.Set(text)
		if time.Duration(actual) != expected || (err != nil) != (expected == 0) {
			t.Errorf("Set(%q) gave %s with error %v, expected %s", text, &actual, err, expected)
		}
	}
}
