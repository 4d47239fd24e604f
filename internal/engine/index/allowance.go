package index

import "time"

const (
	// checkpointAllowance is the time for which one function may run in each of a checkpoint's passes: over the backlog,
	// the changes and the records of a build. readAllowance is that of a Reader for the backlog.
	checkpointAllowance, readAllowance = 500 * time.Millisecond, time.Second
	// sharedReadAllowance is what a slow function may add to the reads of other indexes, for each batch of recent records.
	sharedReadAllowance = 10 * time.Millisecond
	// A function is slow if its calls take longer than this for each record and byte. That covers a decoder of JSON.
	usualCallTime, usualByteTime = 50 * time.Microsecond, 50 * time.Nanosecond
)

// timeAllowance bounds the time of each function in the batches that share it. They do not run concurrently.
type timeAllowance struct {
	limit time.Duration
	// limitsExcess applies limit only to the time above the usual one, so that it never stops a function that is not slow.
	limitsExcess bool
	accounts     []*timeAccount
}

type timeAccount struct {
	index                *Index
	callCount            int
	spentTime, usualTime time.Duration
	// hasDeferred reports that a call did not run for lack of time.
	hasDeferred bool
}

// getAccount returns nil if a is nil, or x has no real clock.
func (a *timeAllowance) getAccount(x *Index) *timeAccount {
	if a == nil || !x.hasTimeout {
		return nil
	}
	for _, account := range a.accounts {
		if account.index == x {
			return account
		}
	}
	a.accounts = append(a.accounts, &timeAccount{index: x})
	return a.accounts[len(a.accounts)-1]
}

func (a *timeAllowance) isExhausted(account *timeAccount) bool {
	if a.limitsExcess {
		return account.spentTime-account.usualTime >= a.limit
	}
	return account.spentTime >= a.limit
}

func (a *timeAccount) chargeCall(duration time.Duration, valueBytes int) {
	a.callCount++
	a.spentTime += duration
	a.usualTime += usualCallTime + time.Duration(valueBytes)*usualByteTime
}
