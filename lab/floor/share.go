package floor

import (
	"math"
	"slices"
	"time"
)

// A demand wants some files through a link, from a given time on. Files are indexes into a list of sizes.
type demand struct {
	start time.Duration
	files []int
}

// share returns when each demand is met by an ideal link that is never idle, and divides its rate equally among the
// demands that are waiting. A file crosses once, however many want it. lacks holds each file's bytes to cross.
func share(rate int64, lacks []int64, demands []demand) []time.Duration {
	ends := make([]time.Duration, len(demands))
	var pending []int
	for i, d := range demands {
		ends[i] = d.start
		pending = append(pending, i)
	}
	if rate == 0 {
		return ends
	}
	left := make([]float64, len(lacks))
	for f, bytes := range lacks {
		left[f] = float64(bytes)
	}
	for now := time.Duration(0); len(pending) > 0; {
		// Each waiting demand spreads one unit of weight over its files, so that they would end together.
		weights := make([]float64, len(left))
		waiting := 0.0
		step := time.Duration(math.MaxInt64)
		pending = slices.DeleteFunc(pending, func(i int) bool {
			if demands[i].start > now {
				step = min(step, demands[i].start-now)
				return false
			}
			if !spread(weights, left, demands[i].files) {
				ends[i] = now
				return true
			}
			waiting++
			return false
		})
		now += advance(left, weights, float64(rate)/max(waiting, 1), step)
	}
	return ends
}

// spread adds to the weight of each file its part of all that is left of the files. It reports whether any is left.
func spread(weights, left []float64, files []int) bool {
	total := 0.0
	for _, f := range files {
		total += left[f]
	}
	if total == 0 {
		return false
	}
	for _, f := range files {
		weights[f] += left[f] / total
	}
	return true
}

// advance moves each file at its weight times the given rate, until one ends or the limit is reached. It returns the
// time that passed.
func advance(left, weights []float64, rate float64, limit time.Duration) time.Duration {
	seconds := limit.Seconds()
	for f, weight := range weights {
		if weight > 0 {
			seconds = min(seconds, left[f]/(weight*rate))
		}
	}
	for f, weight := range weights {
		left[f] -= weight * rate * seconds
		if left[f] < 0.5 { // what remains is an error of rounding
			left[f] = 0
		}
	}
	if seconds == limit.Seconds() {
		return limit
	}
	return time.Duration(math.Round(seconds * float64(time.Second)))
}
