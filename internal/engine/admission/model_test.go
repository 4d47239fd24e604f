package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// clusterModel is several gates before one first-in, first-out server, in steps of a millisecond.
type clusterModel struct {
	gates  []*Gate
	random *rand.Rand
	// capacity is the server's transactions a second, and latency their duration without queueing.
	capacity       int
	latency        time.Duration
	now, busyUntil time.Duration
	completions    map[time.Duration][]func()

	// These describe the last runLoad.
	finishedCounts []int
	waitCount      int
	maxDelay       time.Duration
}

const modelGateCount = 4

func newClusterModel(capacity int, latency time.Duration) *clusterModel {
	m := &clusterModel{random: rand.New(rand.NewPCG(1, 2)), capacity: capacity, latency: latency, completions: map[time.Duration][]func(){}}
	for range modelGateCount {
		m.gates = append(m.gates, NewGate(1))
	}
	return m
}

func (m *clusterModel) startTransaction(index int) {
	gate, delay := m.gates[index], max(m.busyUntil-m.now, 0)
	m.busyUntil, m.maxDelay = m.now+delay+time.Second/time.Duration(m.capacity), max(m.maxDelay, delay)
	batchingDelay := time.Duration(m.random.Int64N(int64(60 * time.Millisecond)))
	sample, duration := gate.StartSample(), (m.latency + batchingDelay + delay).Truncate(time.Millisecond)
	m.completions[m.now+duration] = append(m.completions[m.now+duration], func() {
		gate.ObserveCall(&sample, m.now, Path{Shard: 1}, 1, duration)
		gate.Record(sample)
		gate.Release()
		m.finishedCounts[index]++
	})
}

// runLoad offers load times the capacity.
func (m *clusterModel) runLoad(load float64, duration time.Duration) {
	m.finishedCounts, m.waitCount, m.maxDelay = make([]int, modelGateCount), 0, 0
	for end, arrival := m.now+duration, m.now; m.now < end; m.now += time.Millisecond {
		for _, complete := range m.completions[m.now] {
			complete()
		}
		delete(m.completions, m.now)
		for _, gate := range m.gates {
			gate.Advance(m.now, clock.Timestamp(m.now))
		}
		for ; arrival <= m.now; arrival += time.Duration(m.random.ExpFloat64() * float64(time.Second) / load / float64(m.capacity)) {
			index := m.random.IntN(modelGateCount)
			if m.gates[index].TryAcquire() {
				m.startTransaction(index)
				continue
			}
			m.waitCount++
			m.gates[index].Enqueue(m.now, &Waiter{Admit: func() { m.startTransaction(index) }, Refuse: func(time.Duration) {}})
		}
	}
}

func TestOverloadKeepsServerBusyWithBoundedDelay(t *testing.T) {
	for _, capacity := range []int{2000, 12_000} {
		for _, latency := range []time.Duration{5 * time.Millisecond, 130 * time.Millisecond, 400 * time.Millisecond} {
			m := newClusterModel(capacity, latency)
			m.runLoad(0.8, 5*time.Second)
			m.runLoad(2.4, 5*time.Second)
			m.runLoad(2.4, 2*time.Minute)
			share := float64(slices.Min(m.finishedCounts)) / float64(120*capacity/modelGateCount)
			utilization := 0.0
			for _, count := range m.finishedCounts {
				utilization += float64(count) / float64(120*capacity)
			}
			if utilization < 0.9 || share < 1.0/3 || m.maxDelay > targetDelay*3/2+latency/3 {
				t.Errorf("capacity %d, latency %s: utilization is %.2f, a gate had %.2f of its share, and the delay reached %s", capacity, latency, utilization, share, m.maxDelay)
			}
			m.runLoad(0.8, time.Second)
			if m.runLoad(0.8, time.Second); m.maxDelay > targetDelay/4 {
				t.Errorf("capacity %d, latency %s: the delay is %s a second after the overload", capacity, latency, m.maxDelay)
			}
		}
	}
}

func TestHealthyLoadAboveBaseLimitDoesNotWaitDuringShortStalls(t *testing.T) {
	m := newClusterModel(20_000, 130*time.Millisecond)
	m.runLoad(0.8, 3*time.Second)
	if activeCount := m.gates[0].activeCount; activeCount <= baseLimit {
		t.Fatalf("a gate has %d active transactions, expected more than %d", activeCount, baseLimit)
	}
	for range 10 {
		m.busyUntil = max(m.busyUntil, m.now) + 80*time.Millisecond
		if m.runLoad(0.8, 2*time.Second); m.waitCount > 0 {
			t.Errorf("%d requests waited before %s", m.waitCount, m.now)
		}
	}
}

func TestLimitGrowsPastTransactionsThatDoNotFinish(t *testing.T) {
	const capacity = 12_000
	m := newClusterModel(capacity, 130*time.Millisecond)
	m.runLoad(2, 3*time.Second)
	clear(m.completions)
	m.runLoad(0.5, time.Second)
	if m.runLoad(0.5, time.Second); slices.Min(m.finishedCounts) < 0.45*capacity/modelGateCount {
		t.Errorf("the gates finished %v transactions in a second, expected about %d each", m.finishedCounts, capacity/2/modelGateCount)
	}
}
