package timerservice

import (
	"math/bits"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

const (
	// maxConflictCount bounds the timers that run again after conflictRetryDelay. Others wait as after any failure.
	maxConflictCount = 256
	// minTurnTime is the shortest time for which a blocked timer keeps its rank.
	minTurnTime = 10 * time.Second
)

// conflictSet has the timers that run again after conflictRetryDelay. Only those keep their claims, so they take turns
// in the order of their ranks. Neither later timers nor earlier ones that stay blocked can then starve one.
type conflictSet struct {
	mutex sync.Mutex
	// members and turns are indexed by record name.
	members map[string]conflictMember
	turns   container.RecentMap[string, turn]
	// maxRank is the highest rank so far.
	maxRank clock.Timestamp
}

type conflictMember struct {
	rank      clock.Timestamp
	turnEndAt time.Time
}

// turn has the number of turns that a timer has finished, and the rank that it got after the last.
type turn struct {
	rank  clock.Timestamp
	count int
}

// getDuration is minTurnTime times 1, 2, 1, 4, 1, 2, 1, 8 and so on. Most turns are short, but some outlast any hold.
func (t turn) getDuration() time.Duration {
	return minTurnTime << bits.TrailingZeros(uint(t.count+1))
}

// admitTimer reports whether the timer is in the set, after adding it if possible. Its first rank is its age.
func (c *conflictSet) admitTimer(recordName string, age clock.Timestamp) (isMember bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.members == nil {
		c.members = map[string]conflictMember{}
	}
	last, now := c.turns.Get(recordName), time.Now()
	member, exists := c.members[recordName]
	if exists && now.Before(member.turnEndAt) {
		return true
	}
	if exists {
		last = turn{rank: c.maxRank + 1, count: last.count + 1}
		c.turns.Put(recordName, last, maxFailedCount)
	}
	member = conflictMember{rank: max(age, last.rank), turnEndAt: now.Add(last.getDuration())}
	c.maxRank = max(c.maxRank, member.rank)
	if c.members[recordName] = member; len(c.members) <= maxConflictCount {
		return true
	}
	lastName, lastRank := recordName, member.rank
	for name, other := range c.members {
		if other.rank > lastRank {
			lastName, lastRank = name, other.rank
		}
	}
	delete(c.members, lastName)
	return lastName != recordName
}

func (c *conflictSet) removeTimer(recordName string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.members, recordName)
}
