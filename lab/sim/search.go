package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunAll runs count scenarios side by side, and returns their results in order.
func RunAll(count int, scenario func(i int) Scenario) []Result {
	return SideBySide(count, func(i int) Result { return Run(scenario(i), nil) })
}

// SideBySide makes count calls of run, as many at once as there are processors, and returns their results in order.
func SideBySide[R any](count int, run func(i int) R) []R {
	results := make([]R, count)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < count; i = int(next.Add(1) - 1) {
				results[i] = run(i)
			}
		})
	}
	workers.Wait()
	return results
}
