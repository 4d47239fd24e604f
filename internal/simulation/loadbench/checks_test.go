package loadbench

import (
	"io"
	"slices"
	"strings"
	"testing"
)

const relayedCluster = "-machines 2 -nodes 3 -max-direct-machines 0 -warm-up 1s "

func findVerdict(t *testing.T, arguments, name, figure string) *Verdict {
	t.Helper()
	verdicts, err := RunChecks(parseConfig(t, relayedCluster+arguments), []string{name}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	index := slices.IndexFunc(verdicts, func(v Verdict) bool { return strings.HasPrefix(v.Figure, figure) })
	if index < 0 {
		t.Fatalf("check %s lacks the figure %q:\n%s", name, figure, FormatVerdicts(verdicts))
	}
	return &verdicts[index]
}

func TestCheckDistinguishesMetFromMissed(t *testing.T) {
	for _, c := range []struct {
		arguments, name, figure string
		isMissed                bool
	}{
		{"", "slow-relays", "booking p99", false},
		{"-disk-latency 200ms", "slow-relays", "booking p99", true},
		{"", "steady", "failed bookings", false},
		{"-timeout 50ms -verify=false", "steady", "failed bookings", true},
		{"", "relay-kill", "attempts", false},
		// The relay's node then leads a shard.
		{"-nodes 1", "relay-kill", "attempts", true},
		{"-duration 3500ms", "site-outage", "time until", false},
		{"-fault-start 1500ms", "site-outage", "time until", true},
	} {
		t.Run(c.name+c.arguments, func(t *testing.T) {
			if testing.Short() && c.name != "steady" {
				t.Skip("with the race detector, each case takes over a minute")
			}
			t.Parallel()
			verdict := findVerdict(t, c.arguments, c.name, c.figure)
			text := FormatVerdicts([]Verdict{*verdict})
			if verdict.IsMissed() != c.isMissed || strings.Contains(text, "MISSED") != c.isMissed {
				t.Errorf("expected isMissed=%t:\n%s", c.isMissed, text)
			}
		})
	}
}

func TestBadChecksAreRefused(t *testing.T) {
	for _, c := range []struct{ arguments, name, expected string }{
		{"", "none", "-checks"}, {"-rate 0", "steady", "-rate"}, {"", "all", "-target"},
	} {
		_, err := RunChecks(parseConfig(t, c.arguments), []string{c.name}, io.Discard)
		if err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("check %s with %q gives the error %v, expected one that names %s", c.name, c.arguments, err, c.expected)
		}
	}
}
