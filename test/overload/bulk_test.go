package overload

import (
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/txerror"
)

// slowByteRate is 20 Mbit/s.
const slowByteRate = 20_000_000 / 8

func (f *fixture) setByteRates(byteRate int) {
	for _, node := range f.GetNodes() {
		node.SetByteRate(byteRate)
	}
}

func (f *fixture) sumHomeTerms(firstSite int) (sum uint64) {
	for site := firstSite; site < len(f.layout.Sites); site++ {
		for _, group := range f.getHomeNode(site).GetEngine().GetStatus().Groups {
			if f.layout.GetGroup(group.Group).Site == site {
				sum += group.Term
			}
		}
	}
	return sum
}

// newLargePut returns a write of byteCount bytes that do not compress.
func (f *fixture) newLargePut(site, byteCount int) activity.Call {
	var value []byte
	for len(value) < byteCount {
		value = binary.LittleEndian.AppendUint64(value, f.GetRandom().Uint64())
	}
	return f.newCall(site, protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: "large-" + strconv.Itoa(f.GetRandom().Int())},
		Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: value}})
}

const largeResultBytes = 256 << 10

// startLargeResults requests twice the bandwidth of one link, beside bookings.
func (f *fixture) startLargeResults() (small, large *harness.Load) {
	f.setByteRates(slowByteRate)
	result := make([]byte, largeResultBytes)
	call := activity.Call{Shard: f.getShard(0), Procedure: "run",
		Arguments: f.registerBody(func(*activity.Activity) ([]byte, error) { return result, nil })}
	small = f.startBookings(100)
	return small, f.startLoad(2*slowByteRate/largeResultBytes, func() *txerror.Error { return f.runFanOut(2, "", []activity.Call{call}) })
}

func TestLargeResultsAboveTheBandwidthDelayNoSmallTransaction(t *testing.T) {
	for _, hasRelays := range []bool{false, true} {
		t.Run("relays="+strconv.FormatBool(hasRelays), func(t *testing.T) {
			f := startFixture(t, 5, hasRelays)
			termSum := f.sumHomeTerms(0)
			small, large := f.startLargeResults()
			summaries := f.measureLoads("overload", 10*time.Second, small, large)
			f.requireGoodput(summaries[0], 90)
			f.requireLatency(summaries[0], 500*time.Millisecond)
			f.requireGoodput(summaries[1], 0.5*slowByteRate/largeResultBytes)
			if f.sumHomeTerms(0) != termSum {
				t.Error("the transfers caused an election")
			}
		})
	}
}

func TestLargestWritesOnSlowLinksCauseNoElection(t *testing.T) {
	f := startFixture(t, 5, false)
	f.setByteRates(slowByteRate)
	termSum := f.sumHomeTerms(0)
	small := f.startLoad(100, func() *txerror.Error { return f.runBooking(1) })
	var err *txerror.Error
	writer := f.Spawn(func() {
		for count := 0; count < 3 && err == nil; count++ {
			err = f.runFanOut(2, "", []activity.Call{f.newLargePut(0, protocol.MaxValueBytes)})
			f.Sleep(time.Second)
		}
	})
	f.requireLatency(f.measureLoads("writes", 10*time.Second, small)[0], 350*time.Millisecond)
	if !writer.IsDone() || err != nil || f.sumHomeTerms(0) != termSum {
		t.Errorf("the writes have done=%t and error %v after %d elections", writer.IsDone(), err, f.sumHomeTerms(0)-termSum)
	}
}

func TestCatchUpOnSlowLinksUsesTheirRateAndCausesNoElection(t *testing.T) {
	for _, isDiskLost := range []bool{false, true} {
		t.Run("disk lost="+strconv.FormatBool(isDiskLost), func(t *testing.T) {
			const valueBytes, valueCount = 256 << 10, 100
			f := startFixture(t, 5, false)
			lagging := f.getHomeNode(0)
			lagging.Crash(false)
			writer := f.Spawn(func() {
				for range valueCount {
					if err := f.runFanOut(1, "", []activity.Call{f.newLargePut(1, valueBytes)}); err != nil {
						t.Error(err)
					}
				}
			})
			f.RunUntil(time.Minute, writer.IsDone)
			if isDiskLost {
				lagging.ReplaceDisk(memdisk.New())
			}
			f.setByteRates(slowByteRate)
			small := f.startLoad(50, func() *txerror.Error { return f.runBooking(1) })
			start, termSum, sentBytes := f.GetTime(), f.sumHomeTerms(1), f.getHomeNode(1).GetSentBytes()
			lagging.Start()
			// The log has each value twice.
			const timeout = 3 * valueBytes * valueCount / slowByteRate * time.Second
			isSettled := f.PollUntil(timeout, 100*time.Millisecond, func() bool { return lagging.GetEngine().GetStatus().IsSettled })
			summary := small.Summarize(start, f.GetTime())
			t.Logf("%d bytes in %s; %s", f.getHomeNode(1).GetSentBytes()-sentBytes, f.GetTime()-start, summary)
			f.requireServiceLevel(summary)
			if !isSettled || f.sumHomeTerms(1) != termSum {
				t.Errorf("the node has settled=%t after %d elections at other sites", isSettled, f.sumHomeTerms(1)-termSum)
			}
		})
	}
}
