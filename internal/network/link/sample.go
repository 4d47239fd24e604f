package link

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// putSample truncates the echo to milliseconds, because every frame has one.
func putSample(w *wire.Writer, sample *clock.Sample) {
	protocol.PutTimestamp(w, sample.Now)
	w.PutInt(int64(sample.Elapsed))
	w.PutUint(sample.JumpCount)
	w.PutFixed(uint64(sample.Wall))
	w.PutInt(sample.Echo.Fence.Milliseconds())
	w.PutInt(sample.Echo.Elapsed.Milliseconds())
	w.PutInt(sample.Echo.Wall.Milliseconds())
}

func readSample(r *wire.Reader) clock.Sample {
	readMilliseconds := func() time.Duration { return time.Duration(r.GetInt()) * time.Millisecond }
	return clock.Sample{Now: protocol.GetTimestamp(r), Elapsed: time.Duration(r.GetInt()), JumpCount: r.GetUint(), Wall: time.Duration(r.GetFixed()),
		Echo: clock.Offsets{Fence: readMilliseconds(), Elapsed: readMilliseconds(), Wall: readMilliseconds()}}
}
