package workload

import (
	"math"
	"math/bits"
)

// random is a SplitMix64 generator. Its state is one word, so every booking can afford its own, and
// its output does not depend on the Go version.
type random uint64

// The independent random streams of one seed.
const (
	streamBooking = iota + 1
	streamQuote
	streamSchedule
	streamHome
	streamScarcity
	streamKeyMove
	streamBookingID
	streamSiteRank
	streamExhaustion
	streamTarget
)

func newRandom(seed uint64, stream, index int) random {
	state := random(seed)
	state = random(state.drawBits() + uint64(stream))
	state = random(state.drawBits() + uint64(index))
	return random(state.drawBits())
}

func (r *random) drawBits() uint64 {
	*r += 0x9e3779b97f4a7c15
	value := uint64(*r)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawIndex returns a uniform integer in [0, count).
func (r *random) drawIndex(count int) int {
	high, _ := bits.Mul64(r.drawBits(), uint64(count))
	return int(high)
}

// drawBetween returns a uniform integer in [low, high].
func (r *random) drawBetween(low, high int) int { return low + r.drawIndex(high-low+1) }

// drawFraction returns a uniform number in [0, 1).
func (r *random) drawFraction() float64 { return float64(r.drawBits()>>11) / (1 << 53) }

// zipfExponent is the skew of the keys within a site.
const zipfExponent = 0.99

// zipf draws ranks in constant time with Walker's alias method. Rank 0 is the most popular.
type zipf struct {
	probabilities []float64
	columns       []aliasColumn
}

// aliasColumn yields its own rank for a 32-bit draw below threshold, and alias otherwise.
type aliasColumn struct{ threshold, alias uint32 }

func newZipf(count int, exponent float64) *zipf {
	z := &zipf{probabilities: make([]float64, count), columns: make([]aliasColumn, count)}
	total := 0.0
	for rank := range count {
		z.probabilities[rank] = math.Pow(float64(rank+1), -exponent)
		total += z.probabilities[rank]
	}
	heights := make([]float64, count)
	var underfull, overfull []int
	for rank := range count {
		z.probabilities[rank] /= total
		z.columns[rank].alias = uint32(rank)
		if heights[rank] = z.probabilities[rank] * float64(count); heights[rank] < 1 {
			underfull = append(underfull, rank)
		} else {
			overfull = append(overfull, rank)
		}
	}
	for len(underfull) > 0 && len(overfull) > 0 {
		receiver, source := underfull[len(underfull)-1], overfull[len(overfull)-1]
		underfull = underfull[:len(underfull)-1]
		z.columns[receiver] = aliasColumn{threshold: uint32(heights[receiver] * math.MaxUint32), alias: uint32(source)}
		if heights[source] -= 1 - heights[receiver]; heights[source] < 1 {
			overfull, underfull = overfull[:len(overfull)-1], append(underfull, source)
		}
	}
	return z
}

func (z *zipf) drawRank(r *random) int {
	value := r.drawBits()
	rank := (value >> 32) * uint64(len(z.columns)) >> 32
	if column := z.columns[rank]; uint32(value) >= column.threshold {
		return int(column.alias)
	}
	return int(rank)
}
