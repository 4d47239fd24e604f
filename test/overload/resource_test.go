package overload

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestProcessorBoundsGoodput(t *testing.T) {
	const messageCost = 2 * time.Millisecond
	f := startFixture(t, 3, false)
	f.getHomeNode(2).SetProcessor(harness.Processor{MessageCost: messageCost})
	load := f.startLoad(600, func() *txerror.Error { return f.runFanOut(0, "", f.drawCalls(2, 1)) })
	if goodput := f.measureLoads("overload", 500*time.Millisecond, load)[0].Goodput; goodput < 100 || goodput > 1/messageCost.Seconds() {
		t.Errorf("goodput is %.0f/s with a message cost of %s", goodput, messageCost)
	}
}

func TestLinkQueuesFramesAboveItsRate(t *testing.T) {
	const byteRate = 500
	f := startFixture(t, 3, false)
	link := f.GetLink(1, 2)
	link.SetByteRate(byteRate)
	before := link.GetSentBytes()
	f.RunFor(2 * time.Second)
	if byteCount := link.GetSentBytes() - before - link.GetQueuedBytes(); byteCount < byteRate || byteCount > 2*byteRate {
		t.Errorf("the link carried %d bytes in 2 s at %d bytes a second", byteCount, byteRate)
	}
}
