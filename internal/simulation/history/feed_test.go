package history

import (
	"fmt"
	"testing"
)

func TestCheckFeedFindsOmittedChanges(t *testing.T) {
	b := &builder{}
	var commits transactions
	var changes []Change
	for timestamp := int64(1); timestamp <= 3; timestamp++ {
		commit := b.newLoggedCommit(timestamp, b.newPut("x", timestamp))
		commit.Root.Event, commit.Logged = fmt.Sprint(timestamp), b.newSequence()
		commits, changes = append(commits, commit), append(changes, Change{timestamp, commit.ListEvents()})
	}
	earlyEnds := []FeedEnd{{Requested: commits[2].Root.Started, ChangeCount: 2}}
	for name, test := range map[string]struct {
		read    FeedRead
		isValid bool
	}{
		"all changes":                 {FeedRead{Changes: changes, IsFinal: true}, true},
		"expired prefix":              {FeedRead{Changes: changes[1:], ExpiredThrough: 1, IsFinal: true}, true},
		"prefix within the retention": {FeedRead{Changes: changes[2:], ExpiredThrough: 1}, false},
		"empty within the retention":  {FeedRead{ExpiredThrough: 1, Ends: []FeedEnd{{Requested: b.newSequence()}}}, false},
		"commit after the last page":  {FeedRead{Changes: changes[:2], Ends: earlyEnds}, true},
		"commit after the final read": {FeedRead{Changes: changes[:2], Ends: earlyEnds, IsFinal: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			test.read.SelectsEvent = func(string) bool { return true }
			if err := CheckFeed(commits, &test.read); (err == nil) != test.isValid {
				t.Errorf("CheckFeed returned %v, expected isValid=%t", err, test.isValid)
			}
		})
	}
}
