package timerservice

import "sync"

// procedureQuota is the number of attempts with requestTimeout that one procedure may always run.
const procedureQuota = 64

// quotaSet counts the running attempts with requestTimeout by procedure, so that the blocked timers of one procedure
// delay no slow timer of another.
type quotaSet struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (q *quotaSet) hasQuota(procedure string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.counts[procedure] < procedureQuota
}

// addAttempt counts an attempt that has a long slot or is within the quota. removeAttempt follows if it reports true.
func (q *quotaSet) addAttempt(procedure string, hasLongSlot bool) (isAdded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !hasLongSlot && q.counts[procedure] >= procedureQuota {
		return false
	}
	if q.counts == nil {
		q.counts = map[string]int{}
	}
	q.counts[procedure]++
	return true
}

func (q *quotaSet) removeAttempt(procedure string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.counts[procedure]--; q.counts[procedure] == 0 {
		delete(q.counts, procedure)
	}
}
