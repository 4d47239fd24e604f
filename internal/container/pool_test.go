package container

import "testing"

func TestPoolDropsOnlyUnusedValues(t *testing.T) {
	const workingCount = 100
	var pool Pool[int]
	for range maxPoolLength {
		pool.Put(new(1))
	}
	var values [workingCount]*int
	for range 20 * getsPerTrim / workingCount {
		for index := range values {
			if values[index] = pool.Get(); *values[index] != 1 {
				t.Fatal("Get allocated although the demand is constant")
			}
		}
		for _, value := range values {
			pool.Put(value)
		}
	}
	if len(pool.free) > workingCount+1 {
		t.Errorf("the pool keeps %d values, of which %d are used", len(pool.free), workingCount)
	}
}
