package timerservice

import (
	"sync"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// maxConflictCount bounds the timers that run again after conflictRetryDelay. Others wait as after any failure.
const maxConflictCount = 256

// conflictSet has the age of each timer that runs again after conflictRetryDelay, by record name. Only those keep their
// claims, so an older timer replaces the youngest, and later timers cannot starve it.
type conflictSet struct {
	mutex sync.Mutex
	ages  map[string]clock.Timestamp
}

// admitTimer reports whether the timer is in the set, after adding it if possible.
func (c *conflictSet) admitTimer(recordName string, age clock.Timestamp) (isMember bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ages == nil {
		c.ages = map[string]clock.Timestamp{}
	}
	if c.ages[recordName] = age; len(c.ages) <= maxConflictCount {
		return true
	}
	youngestName, youngestAge := recordName, age
	for name, memberAge := range c.ages {
		if memberAge > youngestAge {
			youngestName, youngestAge = name, memberAge
		}
	}
	delete(c.ages, youngestName)
	return youngestName != recordName
}

func (c *conflictSet) removeTimer(recordName string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.ages, recordName)
}
