package overload

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/network/siteplan"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

func (f *fixture) cutLink(left, right ident.NodeID) {
	f.GetLink(left, right).Cut()
	f.GetLink(right, left).Cut()
}

// The bookings have no retry, like holds.
func TestFailedRelayAbortsNoTransaction(t *testing.T) {
	const callerSite, calleeSite = 0, 3
	for name, injectFault := range map[string]func(*fixture, siteplan.Path){
		"killed near relay": func(f *fixture, path siteplan.Path) { f.GetNode(path.Egress).Crash(false) },
		"killed far relay":  func(f *fixture, path siteplan.Path) { f.GetNode(path.Ingress).Crash(true) },
		"paused relay":      func(f *fixture, path siteplan.Path) { f.GetNode(path.Ingress).StallProcessor(3 * time.Second) },
		"cut first hop":     func(f *fixture, path siteplan.Path) { f.cutLink(f.getHomeNode(callerSite).GetID(), path.Egress) },
		"cut second hop":    func(f *fixture, path siteplan.Path) { f.cutLink(path.Egress, path.Ingress) },
		"cut last hop":      func(f *fixture, path siteplan.Path) { f.cutLink(path.Ingress, f.getHomeNode(calleeSite).GetID()) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, 6, true)
			path := siteplan.New(f.layout, 0).ListPaths(callerSite, calleeSite)[0]
			load := f.startLoad(100, func() *txerror.Error { return f.runHotBooking(callerSite) })
			f.RunFor(2 * time.Second)
			if f.GetNode(path.Ingress).GetEngine().GetStatus().Counters.RelayedFrames < 100 {
				t.Fatalf("node %d does not relay the load", path.Ingress)
			}
			injectFault(f, path)
			f.RunFor(8 * time.Second)
			if summary := load.Summarize(0, f.GetTime()); summary.ErrorRatio > 0 {
				t.Errorf("%s, expected no error", summary)
			}
			f.requireGoodput(load.Summarize(f.GetTime()-6*time.Second, f.GetTime()-time.Second), 90)
		})
	}
}
