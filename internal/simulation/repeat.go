package simulation

import (
	"strings"

	"github.com/galloway-freight/fencetx/txerror"
)

// beginRun returns the scope that records a run of the procedure of s. A fresh snapshot's root may run
// several times for one request, and each run is a transaction of its own.
func (s *scope) beginRun() *scope {
	if s.lastRun == nil || s.activity == nil {
		return s
	}
	if !s.lastRun.isFenced() {
		s.cluster.Failf("a snapshot is repeated before the end of %s", s.lastRun.transaction)
	}
	s.statistics.RepeatedSnapshots++
	next := s.newTransaction(true)
	next.body = s.body
	next.transaction.usesQueries = s.transaction.usesQueries
	next.transaction.usesScans, next.transaction.mayExpire = s.transaction.usesScans, s.transaction.mayExpire
	s.lastRun = next
	return next
}

// isAnswer reports whether a response with err has the result of the root s, or an error of s that is final.
func (s *scope) isAnswer(err *txerror.Error) bool {
	if err == nil {
		return true
	}
	return strings.Contains(err.Message, s.getErrorPrefix()) && err.Code != txerror.Canceled && err.GetRetryClass() == txerror.RetryNever
}
