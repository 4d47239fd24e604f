package verify

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

// replaceQuote gives a quote another consistent state, and a client that has received nothing.
func (f *fixture) replaceQuote(name string, timestamp, slots int64, holders ...string) *history.Entry {
	entry := f.named[name]
	entry.Response, entry.Home = newQuote("", timestamp, slots, holders...).Response, "site-02"
	return entry
}

// addStaleQuote makes a quote omit a booking from more than its staleness ago, during clockFault unless that is empty.
func (f *fixture) addStaleQuote(clockFault string) {
	quote := f.replaceQuote("quote a", 50, 10, "", "")
	quote.Query.MaxStaleness, quote.Start, quote.End = minCheckedStaleness, quote.Start+time.Second, quote.End+time.Second
	if clockFault != "" {
		f.entries = append(f.entries, &history.Entry{Operation: history.OperationFault, Fault: clockFault, IsClockFault: true, End: quote.Start})
	}
}

func TestPlantedStaleQuotes(t *testing.T) {
	checkAnomalies(t, newFreightHistory, []anomaly{
		{"omitted booking", func(f *fixture) { f.replaceQuote("quote a", 50, 10, "", "") }, KindRealTime, `is 10, which omits the book of booking "a"`},
		{"omitted cancel", func(f *fixture) { f.replaceQuote("quote hold", 250, 3, "a", "b") }, KindRealTime, `omits the cancel of booking "a"`},
		{"omitted commit of a hold", func(f *fixture) { f.replaceQuote("quote before d", 450, 7, "", "b", "") }, KindRealTime, `of booking "c"`},
		{"omitted window", func(f *fixture) {
			entry := f.replaceQuote("quote a", 50, 10, "")
			entry.Query, entry.Response.Slots, entry.Response.Balances = &history.Query{Berths: listWindows(1)}, nil, nil
		}, KindRealTime, "is free, which omits"},
		{"old values with a fresh timestamp", func(f *fixture) { f.replaceQuote("quote a", 150, 10, "", "") }, KindView, "is 10"},
		{"quote that overlaps the booking", func(f *fixture) { f.replaceQuote("quote a", 50, 10, "", "").Start = time.Second }, "", ""},
		{"timestamp below a commit to other records", func(f *fixture) {
			entry := f.replaceQuote("quote a", 50, 10, "")
			entry.Query, entry.Response.Slots, entry.Response.Balances = &history.Query{Berths: listWindows(2)}, nil, nil
		}, "", ""},
		{"maximum staleness", func(f *fixture) { f.replaceQuote("quote a", 50, 10, "", "").Query.MaxStaleness = time.Minute }, "", ""},
		{"exceeded staleness", func(f *fixture) { f.addStaleQuote("") }, KindRealTime, `is 10, which omits the book of booking "a"`},
		{"exceeded staleness after a pause", func(f *fixture) { f.addStaleQuote("pause of node-1") }, KindRealTime, "which omits"},
		{"exceeded staleness under a delay", func(f *fixture) {
			f.addStaleQuote("delay of node-1")
			f.entries[len(f.entries)-1].IsClockFault = false
		}, KindRealTime, "which omits"},
		{"exceeded staleness under a slow clock", func(f *fixture) { f.addStaleQuote("clock-drift of node-1") }, "", ""},
	})
}
