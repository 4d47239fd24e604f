package fencetx

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

func TestLatestTimestampFollowsNewestGeneration(t *testing.T) {
	var latest latestTimestamp
	for _, step := range []struct {
		generation          uint64
		timestamp, expected clock.Timestamp
	}{{0, 50, 50}, {0, 40, 50}, {1, 10, 10}, {0, 60, 10}, {1, 20, 20}} {
		latest.observeResponse(&protocol.Response{Generation: step.generation, Timestamp: step.timestamp})
		if timestamp, _ := latest.getTimestamp(); timestamp != step.expected {
			t.Fatalf("after timestamp %d of generation %d the latest is %d, expected %d", step.timestamp, step.generation, timestamp, step.expected)
		}
	}
}
